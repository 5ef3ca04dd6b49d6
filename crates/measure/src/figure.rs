//! One measured number, and its target if it has one.

use serde::Serialize;

#[derive(Serialize)]
pub struct Figure {
    name: String,
    value: f64,
    unit: &'static str,
    target: Option<Target>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "camelCase")]
enum Target {
    AtMost(f64),
    AtLeast(f64),
}

impl Figure {
    pub fn new(name: impl Into<String>, value: f64, unit: &'static str) -> Self {
        Figure { name: name.into(), value, unit, target: None }
    }

    pub fn at_most(self, limit: f64) -> Self {
        Figure { target: Some(Target::AtMost(limit)), ..self }
    }

    pub fn at_least(self, limit: f64) -> Self {
        Figure { target: Some(Target::AtLeast(limit)), ..self }
    }

    pub fn cells(&self, judged: bool) -> [String; 4] {
        let Figure { name, value, unit, target } = self;
        let (target, met) = match *target {
            Some(Target::AtMost(limit)) => (format!("target: at most {limit}"), Some(*value <= limit)),
            Some(Target::AtLeast(limit)) => (format!("target: at least {limit}"), Some(*value >= limit)),
            None => (String::new(), None),
        };
        let verdict = met.filter(|_| judged).map_or("", |met| if met { "met" } else { "MISSED" });
        let decimals = if *value >= 100.0 || value.fract() == 0.0 {
            0
        } else if *value >= 1.0 {
            2
        } else {
            3
        };
        [name.clone(), format!("{value:.decimals$} {unit}"), target, verdict.into()]
    }
}

pub fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

pub fn slowest(times: &[f64]) -> f64 {
    times.iter().copied().fold(0.0, f64::max)
}
