//! mimalloc, behind a short stack of freed blocks for each small size and thread.
//!
//! mimalloc goes through a whole page before it uses a freed block again. Where processes share a core, each block has
//! left the cache by then. The block that was freed last hasn't. See `journal/rooflines-of-requests.md`.
//!
//! mimalloc also keeps a freed block for its own thread, so a gateway would grow to the sum of its event loops' peaks. While its
//! buffers are large, a freed value's pages therefore go straight back to the kernel. See `journal/gateway-memory.md`.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::c_int;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

/// Sizes are rounded up to this, which has room for a [`Link`].
const STEP: usize = 16;
const CLASSES: usize = 64;
const KEPT_BYTES_OF_A_CLASS: usize = 4 << 10;
/// A smaller block may have no whole page.
const LEAST_RELEASED_BYTES: usize = 8 << 10;
const MADV_DONTNEED: c_int = 4;

pub struct Allocator;

/// A stack, or in a kept block, what lies below it.
#[derive(Clone, Copy)]
struct Link {
    top: *mut Link,
    bytes: usize,
}

struct Stacks([Cell<Link>; CLASSES]);

thread_local! {
    static STACKS: Stacks = const { Stacks([const { Cell::new(Link { top: null_mut(), bytes: 0 }) }; CLASSES]) };
}

fn class_of(layout: Layout) -> Option<usize> {
    Some(layout.size().wrapping_sub(1) / STEP).filter(|class| *class < CLASSES && layout.align() <= STEP)
}

fn layout_of(class: usize) -> Layout {
    Layout::from_size_align((class + 1) * STEP, STEP).expect("every class is small")
}

impl Stacks {
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let top = Some(self.0[class].get().top).filter(|top| !top.is_null())?;
        // SAFETY: `push` wrote a link there, and nobody has had the block since.
        self.0[class].set(unsafe { top.read() });
        Some(top.cast())
    }

    /// The block is of this class, and no longer in use. Returns whether it is kept.
    unsafe fn push(&self, class: usize, block: *mut u8) -> bool {
        let (below, top) = (self.0[class].get(), block.cast::<Link>());
        let has_room = below.bytes < KEPT_BYTES_OF_A_CLASS;
        if has_room {
            // SAFETY: any class has the size and the alignment for a link.
            unsafe { top.write(below) };
            self.0[class].set(Link { top, bytes: below.bytes + layout_of(class).size() });
        }
        has_room
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in 0..CLASSES {
            while let Some(block) = self.pop(class) {
                // SAFETY: it came from mimalloc with this layout.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) }
            }
        }
    }
}

/// The caller owns these bytes, and has no further use for them.
unsafe fn release_pages(block: *mut u8, bytes: usize) {
    unsafe extern "C" {
        safe fn getpagesize() -> c_int;
        fn madvise(address: *mut u8, length: usize, advice: c_int) -> c_int;
    }
    let page = getpagesize() as usize;
    let skipped = block.addr().next_multiple_of(page) - block.addr();
    // SAFETY: only whole pages inside the block are cleared.
    unsafe {
        madvise(block.wrapping_add(skipped), bytes.saturating_sub(skipped) / page * page, MADV_DONTNEED)
    };
}

// SAFETY: every block comes from mimalloc. A small one has its class's layout, which serves any request of that class.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let kept = class.and_then(|class| STACKS.try_with(|stacks| stacks.pop(class)).ok()?);
        // SAFETY: no such layout is empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        // SAFETY: the caller gives up a block that it got with this layout.
        unsafe {
            if class.is_none_or(|class| STACKS.try_with(|stacks| stacks.push(class, block)) != Ok(true)) {
                if layout.size() >= LEAST_RELEASED_BYTES && ebb_gateway::server::has_large_buffers() {
                    release_pages(block, layout.size());
                }
                MiMalloc.dealloc(block, class.map_or(layout, layout_of));
            }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: no such layout is empty.
        unsafe { MiMalloc.alloc_zeroed(class_of(layout).map_or(layout, layout_of)) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for the new size, and a new block doesn't overlap it.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            if class_of(old).or(class_of(new)).is_none() {
                return MiMalloc.realloc(block, old, size);
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, old.size().min(size));
                self.dealloc(block, old);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_block_that_was_freed_last_comes_first() {
        let first = std::hint::black_box(Vec::<u8>::with_capacity(1000));
        let address = first.as_ptr().addr();
        drop(first);
        let second = std::hint::black_box(Vec::<u8>::with_capacity(1000));
        assert_eq!(second.as_ptr().addr(), address);
    }

    #[test]
    fn a_release_clears_whole_pages_and_nothing_around_its_block() {
        let mut bytes = vec![1; 1 << 20];
        // SAFETY: that part of the vector is initialized memory whatever it holds.
        unsafe { super::release_pages(bytes[1001..].as_mut_ptr(), 500_000) };
        assert!(bytes[..1001].iter().chain(&bytes[501_001..]).all(|byte| *byte == 1));
        assert_eq!(bytes[250_000], 0);
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_change_size_and_thread() {
        let make = || Vec::from_iter((1..1200).map(|size| vec![size as u8; size]));
        let mut blocks = std::thread::spawn(make).join().unwrap();
        for block in &mut blocks {
            block.reserve_exact(block.len() % 300);
            block.shrink_to_fit();
        }
        assert!(blocks == make());
    }
}
