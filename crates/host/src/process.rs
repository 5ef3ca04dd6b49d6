//! Starting, finding and signalling Ebb's processes.
//!
//! Each runs as `ebb internal ROLE PATH`, with a path inside its home. The command line is the only record
//! of a process, so no crash can leave one unrecorded and no stale pid file can name a stranger.

use std::ffi::OsStr;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ebb_files::Readers;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions};
use tokio::net::unix::pipe;

/// How long a killed process may take to end.
const DYING: Duration = Duration::from_secs(60);

/// Set for a process that its predecessor has started with another program, on purpose.
pub(crate) const CHOSEN_VARIABLE: &str = "EBB_SUCCESSOR";

/// Those that start others come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Fallback,
    Orchestrator,
    Agent,
    Endpoint,
    Gateway,
    Operator,
    Member,
    Tunnel,
    Reaper,
}

impl Role {
    const ALL: [Role; 9] = [
        Role::Fallback,
        Role::Orchestrator,
        Role::Agent,
        Role::Endpoint,
        Role::Gateway,
        Role::Operator,
        Role::Member,
        Role::Tunnel,
        Role::Reaper,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Role::Fallback => "fallback",
            Role::Orchestrator => "orchestrator",
            Role::Agent => "agent",
            Role::Endpoint => "endpoint",
            Role::Gateway => "gateway",
            Role::Operator => "operator",
            Role::Member => "member",
            Role::Tunnel => "tunnel",
            Role::Reaper => "reaper",
        }
    }

    pub fn command(self, executable: &Path, path: &Path) -> Command {
        let mut command = Command::new(executable);
        command.arg0("ebb").args(["internal", self.name()]).arg(path);
        command.env_remove(CHOSEN_VARIABLE).env(ebb_release::HASHES_VARIABLE, ebb_release::known_hashes());
        Readers::share_instance_with(&mut command);
        command
    }

    /// A command that holds none of its caller's pipes.
    pub fn logging_to(self, executable: &Path, path: &Path, log: &Path) -> Result<Command> {
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(log)
            .with_context(|| format!("cannot open the log {}", log.display()))?;
        let mut command = self.command(executable, path);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).current_dir("/");
        Ok(command)
    }

    /// A command in a session of its own, out of reach of the caller's terminal.
    #[expect(unsafe_code, reason = "std has no stable way to start a session")]
    pub fn daemon(self, executable: &Path, path: &Path, log: &Path) -> Result<Command> {
        let mut command = self.logging_to(executable, path, log)?;
        close_fds::set_fds_cloexec_threadsafe(3, Readers::share_instance_with(&mut command).as_slice());
        // SAFETY: the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        Ok(command)
    }
}

/// A handle on one process, which stays true when its pid is reused.
#[derive(Debug)]
pub struct Process {
    pid: u32,
    handle: OwnedFd,
}

/// How a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Code(i32),
    Signal(i32),
    /// Only a process's parent is told.
    Unknown,
}

impl std::fmt::Display for Exit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Exit::Code(code) => write!(f, "exited with code {code}"),
            Exit::Signal(signal) => write!(f, "{} {signal}", ebb_api::Exit::SIGNALLED),
            Exit::Unknown => write!(f, "ended"),
        }
    }
}

impl Process {
    /// Takes the command, so that the descriptors given to the child are closed here on return.
    pub fn spawn(mut command: Command) -> Result<Process> {
        let mut child = command.spawn().map_err(crate::limits::explain).context("cannot start a process")?;
        Process::open(child.id()).map_err(|error| {
            let _ = child.kill().and_then(|()| child.wait());
            crate::limits::explain(error).context("cannot watch a new process")
        })
    }

    fn open(pid: u32) -> io::Result<Process> {
        let raw = Pid::from_raw(pid as i32).ok_or(Errno::SRCH)?;
        match rustix::process::pidfd_open(raw, PidfdFlags::empty()) {
            // Which of these an id gets that is being freed, or has gone to a thread, depends on the kernel.
            Err(Errno::NOENT | Errno::INVAL) => Err(Errno::SRCH.into()),
            handle => Ok(Process { pid, handle: handle? }),
        }
    }

    /// From a handle that this process's parent has opened on itself.
    pub(crate) fn parent(handle: OwnedFd) -> Process {
        Process { pid: std::os::unix::process::parent_id(), handle }
    }

    /// Its program, even once that file has been replaced.
    pub fn program(&self) -> PathBuf {
        format!("/proc/{}/exe", self.pid).into()
    }

    pub fn program_hash(&self) -> io::Result<String> {
        ebb_release::hash_of_file(&self.program())
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn is_frozen(&self) -> bool {
        state_of(format!("/proc/{}", self.pid).as_ref()) == Some('T')
    }

    /// A thread that waits for a disk doesn't count, since it stops as soon as its call returns.
    fn has_an_awake_thread(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten();
        threads.flatten().any(|thread| matches!(state_of(&thread.path()), Some('R' | 'S')))
    }

    /// Whether a later mount hides the folder that it was started in, which its log shows.
    pub fn is_mounted_over(&self, folder: &Path) -> bool {
        let own = PathBuf::from(format!("/proc/{}/fd/2", self.pid));
        let (Ok(path), Ok(log)) = (fs::read_link(&own), fs::metadata(&own)) else { return false };
        let is_hidden = fs::metadata(&path).map_or_else(
            |error| error.kind() == io::ErrorKind::NotFound,
            |found| (found.dev(), found.ino()) != (log.dev(), log.ino()),
        );
        // A log that was deleted, or renamed just now, says nothing.
        is_hidden
            && !path.to_string_lossy().ends_with(" (deleted)")
            && fs::read_link(&own).is_ok_and(|again| again == path)
            && folder.canonicalize().is_ok_and(|folder| path.starts_with(folder))
    }

    /// Signalling a process that has ended is no error.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        match rustix::process::pidfd_send_signal(&self.handle, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// A process has ended once its last thread has, whether or not anyone reaps it.
    pub fn ends_within(&self, limit: Duration) -> bool {
        let ended = self.is_readable_within(limit);
        if ended {
            self.reap();
        }
        ended
    }

    pub async fn ended(&self) -> Exit {
        // A pidfd becomes readable when its process ends. It is never read, so any wrapper will do.
        let watched = self.handle.try_clone().and_then(pipe::Receiver::from_owned_fd_unchecked);
        if let Ok(watched) = watched {
            let _ = watched.readable().await;
        }
        while !self.is_readable_within(Duration::ZERO) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        self.reap()
    }

    fn is_readable_within(&self, limit: Duration) -> bool {
        let limit = Timespec { tv_sec: limit.as_secs() as _, tv_nsec: limit.subsec_nanos() as _ };
        let mut polled = [PollFd::new(&self.handle, PollFlags::IN)];
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut polled, Some(&limit))) == Ok(1)
    }

    fn reap(&self) -> Exit {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
        let Ok(Some(status)) = rustix::process::waitid(WaitId::PidFd(self.handle.as_fd()), options) else {
            return Exit::Unknown;
        };
        let code = status.exit_status().map(Exit::Code);
        code.or(status.terminating_signal().map(Exit::Signal)).unwrap_or(Exit::Unknown)
    }
}

/// A running process of Ebb's.
#[derive(Debug)]
pub struct Found {
    pub role: Role,
    pub path: PathBuf,
    pub process: Process,
}

/// This user's other Ebb processes whose role and path are `wanted`.
pub fn find(wanted: impl Fn(Role, &Path) -> bool) -> Result<Vec<Found>> {
    find_run_by(rustix::process::geteuid().as_raw(), wanted)
}

pub fn find_run_by(user: u32, wanted: impl Fn(Role, &Path) -> bool) -> Result<Vec<Found>> {
    let mut found = Vec::new();
    for entry in fs::read_dir("/proc").context("cannot list /proc")?.flatten() {
        let Some(pid) = entry.file_name().to_str().and_then(|name| name.parse().ok()) else { continue };
        if pid == std::process::id() || !entry.metadata().is_ok_and(|folder| folder.uid() == user) {
            continue;
        }
        let Some((role, path)) = identify(pid).filter(|(role, path)| wanted(*role, path)) else { continue };
        match Process::open(pid) {
            // The pid may have been reused before the handle was opened.
            Ok(process) if identify(pid).is_some_and(|again| again.1 == path) => {
                found.push(Found { role, path, process });
            }
            Err(error) if error.raw_os_error() != Some(Errno::SRCH.raw_os_error()) => {
                return Err(crate::limits::explain(error).context(format!("cannot watch process {pid}")));
            }
            _ => {}
        }
    }
    found.sort_by(|a, b| (a.role, &a.path).cmp(&(b.role, &b.path)));
    Ok(found)
}

/// Kills the processes that `look` finds until it finds none, since one may have been starting another.
pub fn kill_all(look: impl Fn() -> Result<Vec<Found>>) -> Result<usize> {
    let (mut killed, mut clean_looks) = (0, 0);
    while clean_looks < 2 {
        let found = look()?;
        for Found { process, .. } in &found {
            process.signal(Signal::KILL).with_context(|| format!("cannot kill process {}", process.pid))?;
        }
        await_ends(&found)?;
        killed += found.len();
        clean_looks = if found.is_empty() { clean_looks + 1 } else { 0 };
        if clean_looks == 1 {
            // A process has no command line for an instant as it starts.
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    Ok(killed)
}

/// Returns once every thread has stopped. The signal reaches one of them, and the others run on until it has had its turn.
pub fn freeze(found: &[Found]) -> Result<()> {
    found.iter().try_for_each(|found| found.process.signal(Signal::STOP))?;
    let began = Instant::now();
    for Found { role, process, .. } in found {
        while process.has_an_awake_thread() {
            ensure!(began.elapsed() < DYING, "the {} with pid {} won't stop", role.name(), process.pid);
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    Ok(())
}

/// The kernel's letter for a process or a thread, given its folder in `/proc`.
fn state_of(folder: &Path) -> Option<char> {
    fs::read_to_string(folder.join("stat")).ok()?.rsplit_once(") ")?.1.chars().next()
}

pub fn await_ends(killed: &[Found]) -> Result<()> {
    for Found { role, process, .. } in killed {
        let (role, pid) = (role.name(), process.pid);
        ensure!(process.ends_within(DYING), "the {role} with pid {pid} won't die; is its disk hung?");
    }
    Ok(())
}

/// A zombie's command line is empty, so it is never found.
fn identify(pid: u32) -> Option<(Role, PathBuf)> {
    parse_command_line(&fs::read(format!("/proc/{pid}/cmdline")).ok()?)
}

fn parse_command_line(line: &[u8]) -> Option<(Role, PathBuf)> {
    let words: Vec<&[u8]> = line.strip_suffix(b"\0")?.split(|&byte| byte == 0).collect();
    let [program, b"internal", role, path] = words[..] else { return None };
    if Path::new(OsStr::from_bytes(program)).file_name()? != "ebb" {
        return None;
    }
    let role = Role::ALL.into_iter().find(|known| known.name().as_bytes() == role)?;
    Some((role, OsStr::from_bytes(path).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ebbs_own_command_lines_are_recognised() {
        let member = parse_command_line(b"ebb\0internal\0member\0/a home/launch.json\0");
        assert_eq!(member, Some((Role::Member, "/a home/launch.json".into())));
        assert_eq!(parse_command_line(b"grep\0internal\0member\0/a home/launch.json\0"), None);
        assert_eq!(parse_command_line(b"ebb\0internal\0member\0/home\0more\0"), None);
        assert_eq!(parse_command_line(b""), None);
    }

    #[test]
    fn an_id_that_leads_no_process_counts_as_gone() {
        let open_this_thread = || {
            let folder = fs::read_link("/proc/thread-self").unwrap();
            Process::open(folder.file_name().unwrap().to_str().unwrap().parse().unwrap())
        };
        let error = std::thread::spawn(open_this_thread).join().unwrap().unwrap_err();
        assert_eq!(Errno::from_io_error(&error), Some(Errno::SRCH));
    }

    #[tokio::test]
    async fn a_stopped_process_can_be_killed_and_is_reaped() {
        let mut command = Command::new("sleep");
        command.arg("600");
        let process = Process::spawn(command).unwrap();
        process.signal(Signal::STOP).unwrap();
        assert!(!process.ends_within(Duration::ZERO));

        process.signal(Signal::KILL).unwrap();
        assert_eq!(process.ended().await, Exit::Signal(9));
        process.signal(Signal::KILL).expect("a second signal is harmless");
    }
}
