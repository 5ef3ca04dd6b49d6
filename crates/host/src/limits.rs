//! System limits: raising what can be raised, and naming what was hit.

use std::io;

use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Below this, a member with a few hundred shards and peers runs out of descriptors.
const ADVISED_OPEN_FILES: u64 = 4096;

/// Raises the soft limits on open files and processes to the hard ones. Children inherit them.
pub(crate) fn raise() {
    for resource in [Resource::Nofile, Resource::Nproc] {
        let maximum = getrlimit(resource).maximum;
        let _ = setrlimit(resource, Rlimit { current: maximum, maximum });
    }
}

pub(crate) fn warnings() -> Vec<String> {
    let too_low = getrlimit(Resource::Nofile).current.filter(|&files| files < ADVISED_OPEN_FILES);
    let warning = |files| {
        format!(
            "the limit on open files is {files}, and a member may need {ADVISED_OPEN_FILES}; raise it with \
             `ulimit -n`, or LimitNOFILE in a systemd unit"
        )
    };
    too_low.map(warning).into_iter().collect()
}

/// Adds the name of the limit behind an error, if there is one.
pub(crate) fn explain(error: io::Error) -> anyhow::Error {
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
