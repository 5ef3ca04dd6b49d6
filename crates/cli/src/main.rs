mod allocator;

/// Members allocate several times for each write, on one thread, and free on another.
#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

fn main() -> std::process::ExitCode {
    ebb::main()
}
