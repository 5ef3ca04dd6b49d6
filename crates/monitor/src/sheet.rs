//! One scrape's samples. Other processes do the counting, so these are finished values and not live metrics.

use std::{collections::BTreeMap, fmt};

use ebb_protocol::metrics::Histogram;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet},
    metrics::MetricType,
    registry::Registry,
};

/// Each bucket is a series, so a histogram that every member or gateway has takes few.
#[derive(Clone, Copy)]
pub enum Buckets {
    /// Each ends at twice the one before, from 0.128 ms to 4.2 s.
    Fine,
    /// At four times, from 0.5 ms to 2.1 s.
    Coarse,
}

type Labels = Vec<(&'static str, String)>;

#[derive(Debug, Default)]
pub struct Sheet {
    families: BTreeMap<&'static str, Family>,
    /// Of the samples added next.
    labels: Labels,
}

#[derive(Debug)]
struct Family {
    help: &'static str,
    samples: Vec<(Labels, Value)>,
}

#[derive(Debug)]
enum Value {
    Gauge(f64),
    Counter(u64),
    Seconds(f64),
    Histogram { seconds: f64, buckets: Vec<(f64, u64)> },
}

impl Sheet {
    pub fn gauge(&mut self, name: &'static str, help: &'static str, value: impl Into<f64>) {
        self.add(name, help, Value::Gauge(value.into()));
    }

    /// Its name gets `_total`.
    pub fn counter(&mut self, name: &'static str, help: &'static str, value: u64) {
        self.add(name, help, Value::Counter(value));
    }

    /// A counter of time. Its name gets `_total`.
    pub fn seconds(&mut self, name: &'static str, help: &'static str, micros: u64) {
        self.add(name, help, Value::Seconds(micros as f64 / 1e6));
    }

    pub fn histogram(
        &mut self,
        name: &'static str,
        help: &'static str,
        buckets: Buckets,
        histogram: &Histogram,
    ) {
        let powers = match buckets {
            Buckets::Fine => (7..=22).step_by(1),
            Buckets::Coarse => (9..=21).step_by(2),
        };
        let bounds = powers.map(|power| 1u64 << power);
        let reached = bounds.map(|micros| (micros as f64 / 1e6, histogram.count_up_to(micros)));
        let mut below = 0;
        let buckets = reached
            .chain([(f64::INFINITY, histogram.count())])
            .map(|(bound, count)| (bound, count - std::mem::replace(&mut below, count)))
            .collect();
        self.add(name, help, Value::Histogram { seconds: histogram.total_micros as f64 / 1e6, buckets });
    }

    pub fn labelled(&mut self, labels: &[(&'static str, &str)], add: impl FnOnce(&mut Self)) {
        let outer = self.labels.len();
        self.labels.extend(labels.iter().map(|&(key, value)| (key, value.to_owned())));
        add(self);
        self.labels.truncate(outer);
    }

    fn add(&mut self, name: &'static str, help: &'static str, value: Value) {
        let family = self.families.entry(name).or_insert(Family { help, samples: Vec::new() });
        family.samples.push((self.labels.clone(), value));
    }

    /// Not as OpenMetrics, whose counters `promtool check metrics` misreads.
    pub fn into_text(self) -> String {
        let (mut registry, mut text) = (Registry::with_prefix("ebb"), String::new());
        registry.register_collector(Box::new(self));
        prometheus_client::encoding::prometheus_text::encode(&mut text, &registry)
            .expect("a string takes any text");
        text
    }
}

impl Collector for Sheet {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, Family { help, samples }) in &self.families {
            let mut family = encoder.encode_descriptor(name, help, None, samples[0].1.kind())?;
            for (labels, value) in samples {
                match labels.is_empty() {
                    true => value.encode(&mut family)?,
                    false => value.encode(&mut family.encode_family(labels)?)?,
                }
            }
        }
        Ok(())
    }
}

impl Value {
    fn kind(&self) -> MetricType {
        match self {
            Value::Gauge(_) => MetricType::Gauge,
            Value::Counter(_) | Value::Seconds(_) => MetricType::Counter,
            Value::Histogram { .. } => MetricType::Histogram,
        }
    }

    fn encode(&self, encoder: &mut MetricEncoder) -> fmt::Result {
        match self {
            Value::Gauge(value) => encoder.encode_gauge(value),
            Value::Counter(value) => encoder.encode_counter::<NoLabelSet, _, u64>(value, None),
            Value::Seconds(value) => encoder.encode_counter::<NoLabelSet, _, f64>(value, None),
            Value::Histogram { seconds, buckets } => {
                let count = buckets.iter().map(|(_, count)| count).sum();
                encoder.encode_histogram::<NoLabelSet>(*seconds, count, buckets, None)
            }
        }
    }
}
