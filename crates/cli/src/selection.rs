//! The arguments that choose several clusters, and the pace at which they change.

use clap::Args;
use ebb_api::{Command, Period, RolloutPace, Selection};

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct Clusters {
    /// Clusters, or a rollout
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// Every cluster
    #[arg(long)]
    all: bool,
    /// The clusters whose labels match, such as tier=gold,region!=eu
    #[arg(short = 'l', long, value_name = "SELECTOR")]
    selector: Option<String>,
}

impl From<Clusters> for Selection {
    fn from(clusters: Clusters) -> Selection {
        match clusters.selector {
            Some(selector) => Selection::Labelled(selector),
            None if clusters.all => Selection::All,
            None => Selection::Named(clusters.names),
        }
    }
}

#[derive(Args)]
pub struct Pace {
    /// Make it a rollout, which changes N clusters at a time and halts at a failure [default: all at once]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    at_once: Option<u32>,
    /// How long a changed cluster must stay well before the next one starts [default: 0s]
    #[arg(long, value_name = "TIME", requires = "at_once")]
    soak: Option<Period>,
}

impl Pace {
    pub fn of(self, command: Command) -> Command {
        let Some(at_once) = self.at_once else { return command };
        let pace = RolloutPace { at_once, soak: self.soak.unwrap_or(Period(Default::default())) };
        Command::Rollout { command: command.into(), pace }
    }
}
