//! `ebb internal ROLE PATH`: the long-running processes, and what they all set up.

use std::path::Path;
use std::process::ExitCode;

use ebb_host::{process, upgrade};
use ebb_protocol::launch::CONTROL_NICENESS;
use tracing::Level;

use crate::args::Role;
use crate::process::{abort_on_panic, start_logging};

/// Each role builds the runtime that it needs, so no thread is started before it.
pub fn play(role: Role, path: &Path) -> ExitCode {
    abort_on_panic();
    // It may have been started as `/proc/self/exe`.
    let _ = rustix::thread::set_name(c"ebb");
    // The allocator would clear 2 MiB for each thread. Pods inherit this, and a member with data undoes it.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    set_priority(matches!(role, Role::Orchestrator | Role::Operator | Role::Agent));
    if let Some(Err(error)) = part_of_a_home(role).map(|role| upgrade::enter(role, path)) {
        return crate::exit::report(&error);
    }
    ebb_backup::use_workers(&["internal", "folder"]);
    let run = match role {
        Role::Folder => run_folder,
        Role::Describe => {
            return crate::output::write(&ebb_release::describe())
                .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
        }
        Role::Inspect => ebb_host::run_inspection,
        Role::Fallback => ebb_host::run_fallback,
        Role::Member => return ebb_member::run(path, start_logging),
        Role::Orchestrator => run_orchestrator,
        Role::Operator => ebb_operator::run,
        Role::Agent => ebb_host::run_agent,
        Role::Endpoint => ebb_host::run_endpoint,
        Role::Gateway => ebb_host::run_gateway,
        Role::Tunnel => ebb_install::run_tunnel,
        Role::Reaper => ebb_install::run_reaper,
    };
    start_logging(Level::INFO);
    run(path)
}

fn part_of_a_home(role: Role) -> Option<process::Role> {
    match role {
        Role::Orchestrator => Some(process::Role::Orchestrator),
        Role::Operator => Some(process::Role::Operator),
        Role::Member => Some(process::Role::Member),
        Role::Agent => Some(process::Role::Agent),
        Role::Endpoint => Some(process::Role::Endpoint),
        Role::Gateway => Some(process::Role::Gateway),
        Role::Tunnel | Role::Reaper | Role::Fallback | Role::Folder | Role::Describe | Role::Inspect => None,
    }
}

fn run_folder(url: &Path) -> ExitCode {
    let served = crate::block_on(async { Ok(ebb_backup::serve_folder(&url.to_string_lossy()).await?) });
    served.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn run_orchestrator(home: &Path) -> ExitCode {
    let bound = || ebb_host::files::keep_log_bounded(ebb_api::Home::new(home)?.orchestrator_log());
    if let Err(error) = bound().and_then(|()| upgrade::follow_as_controller(home)) {
        tracing::error!("{error:#}");
        return ExitCode::FAILURE;
    }
    ebb_orchestrator::run(home)
}

/// Members give up the priority that they inherit from their agent. A niceness that someone chose is left alone.
fn set_priority(serves_many: bool) {
    let (from, to) = if serves_many { (0, CONTROL_NICENESS) } else { (CONTROL_NICENESS, 0) };
    if rustix::process::getpriority_process(None) == Ok(from) {
        let _ = rustix::process::setpriority_process(None, to);
    }
}
