//! System limits: raising what can be raised, and naming what was hit.

use std::io;

use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

struct Limit {
    resource: Resource,
    counts: &'static str,
    ulimit_flag: &'static str,
    systemd_key: &'static str,
    advised: u64,
}

const LIMITS: [Limit; 2] = [
    // A member with a few hundred shards and peers.
    Limit {
        resource: Resource::Nofile,
        counts: "open files",
        ulimit_flag: "-n",
        systemd_key: "LimitNOFILE",
        advised: 4096,
    },
    // The threads of a default `ebb up`, with one cluster that is copying.
    Limit {
        resource: Resource::Nproc,
        counts: "processes",
        ulimit_flag: "-u",
        systemd_key: "LimitNPROC",
        advised: 512,
    },
];

/// Raises the soft limits to the hard ones. Children inherit them.
pub fn raise() {
    for Limit { resource, .. } in LIMITS {
        let maximum = getrlimit(resource).maximum;
        let _ = setrlimit(resource, Rlimit { current: maximum, maximum });
    }
}

const RESERVED_DESCRIPTORS: u64 = 4096;

/// Call this before any thread starts. Later, each doubling of the kernel's table of descriptors makes the
/// thread that needs it wait for all processors, which takes 10 to 50 ms.
pub fn reserve_descriptors() {
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let highest = allowed.min(RESERVED_DESCRIPTORS).saturating_sub(1);
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest as i32);
}

pub fn warnings() -> Vec<String> {
    let warning = |Limit { resource, counts, ulimit_flag, systemd_key, advised }| {
        let now = getrlimit(resource).current.filter(|&now| now < advised)?;
        Some(format!(
            "the limit on {counts} is {now}, and Ebb may need {advised}; raise it with `ulimit {ulimit_flag}`, or \
             {systemd_key} in a systemd unit"
        ))
    };
    LIMITS.into_iter().filter_map(warning).collect()
}

/// Adds the name of the limit behind an error, if there is one.
pub fn explain(error: io::Error) -> anyhow::Error {
    let limit = |resource| getrlimit(resource).current.map_or("unlimited".into(), |most| most.to_string());
    let cause = match Errno::from_io_error(&error) {
        Some(Errno::MFILE) => {
            format!("the limit on open files (`ulimit -n`, now {}) is too low", limit(Resource::Nofile))
        }
        Some(Errno::NFILE) => "the system's limit on open files (fs.file-max) is too low".into(),
        Some(Errno::AGAIN) => format!(
            "a limit on processes is too low: `ulimit -u` (now {}), systemd's TasksMax or kernel.pid_max",
            limit(Resource::Nproc)
        ),
        Some(Errno::NOMEM) => "the machine is out of memory".into(),
        Some(Errno::NOSPC | Errno::DQUOT) => "the disk is full; free some space".into(),
        _ => return error.into(),
    };
    anyhow::Error::from(error).context(cause)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exhausted_limit_is_named() {
        assert!(explain(Errno::MFILE.into()).to_string().contains("ulimit -n"));
        assert!(explain(Errno::AGAIN.into()).to_string().contains("ulimit -u"));
    }
}
