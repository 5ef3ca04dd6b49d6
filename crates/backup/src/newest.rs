//! Finds an archive's end, even if its head or its last steps are bad.

use crate::Archive;
use crate::error::{Error, Result, unless_bad};
use crate::format::{Head, STEPS, Step, step_in};

pub struct Newest {
    /// Made up from the last step, if it is bad.
    pub head: Head,
    /// The last that is sound. Before the first, it is an empty one numbered 0.
    pub last: Step,
    /// The number of the last that was written.
    pub highest: u64,
    pub bad_head: Option<Error>,
    pub bad_step: Option<Error>,
}

impl Newest {
    pub async fn read(archive: &Archive) -> Result<Self> {
        let head = unless_bad(archive.head().await)?;
        let (mut highest, mut bad_step) = (0, None);
        if let Ok(head) = head.clone() {
            match unless_bad(follow(archive, &head).await)? {
                Ok(last) => {
                    return Ok(Self { head, highest: last.moment.step, last, bad_head: None, bad_step });
                }
                Err(error) => (highest, bad_step) = (head.step, Some(error)),
            }
        }
        let bad_head = head.clone().err();
        let newest_first = |mut paths: Vec<_>| {
            paths.sort();
            paths.into_iter().rev()
        };
        for folder in newest_first(archive.list(STEPS).await?) {
            for object in newest_first(archive.list(folder.as_ref()).await?) {
                let Some(step) = step_in(&object) else { continue };
                highest = highest.max(step);
                match unless_bad(archive.step_in(object.as_ref()).await)? {
                    Ok(last)
                        if head.iter().all(|it| it.cluster == last.cluster) && last.moment.step == step =>
                    {
                        let made_up =
                            Head { cluster: last.cluster, name: String::new(), step, unchanged_at: None };
                        return Ok(Self { head: head.unwrap_or(made_up), last, highest, bad_head, bad_step });
                    }
                    _ => bad_step = bad_step.or(Some(archive.damaged(object))),
                }
            }
        }
        Err(bad_head.or(bad_step).expect("one of them was bad"))
    }
}

async fn follow(archive: &Archive, head: &Head) -> Result<Step> {
    let mut last = match head.step {
        0 => Step { cluster: head.cluster, first_step: 1, ..Step::default() },
        number => archive.step(head.cluster, number).await?,
    };
    loop {
        match archive.step(head.cluster, last.moment.step + 1).await {
            Err(Error::Missing(_)) => return Ok(last),
            next => last = next?,
        }
    }
}
