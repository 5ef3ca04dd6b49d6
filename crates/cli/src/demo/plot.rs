//! Bytes left and client latency through a shrink, as an SVG picture.

use std::ops::Range;

use anyhow::Result;
use ebb_check::{Interval, Latency};
use plotters::coord::Shift;
use plotters::prelude::*;

use super::Report;

const FONT: (&str, u32) = ("sans-serif", 16);
const DRAIN: RGBColor = RGBColor(0, 114, 178);
const WRITES: RGBColor = RGBColor(213, 94, 0);
const READS: RGBColor = RGBColor(0, 158, 115);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Pick = fn(&Interval) -> &Latency;

pub fn svg(report: &Report) -> Result<String> {
    let mut picture = String::new();
    draw(report, &SVGBackend::with_string(&mut picture, (900, 560)).into_drawing_area())?;
    Ok(picture)
}

fn draw(report: &Report, page: &Area) -> Result<()> {
    page.fill(&WHITE)?;
    let setup = &report.setup;
    let title = format!("{} to {} members under {} writes/s", setup.members, setup.to, setup.write_rate);
    let (upper, lower) = page.titled(&title, ("sans-serif", 22))?.split_vertically(240);
    let end = report.timeline.latency.last().map_or(1.0, |last| last.at_seconds + last.seconds);
    let seconds = report.latency.before.at_seconds..end;
    bytes_left(report, &upper, seconds.clone())?;
    latency(report, &lower, seconds)?;
    Ok(page.present()?)
}

fn panel<'a, 'b>(area: &'a Area<'b>) -> ChartBuilder<'a, 'a, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder.margin(12).x_label_area_size(40).y_label_area_size(70);
    builder
}

fn bytes_left(report: &Report, area: &Area, seconds: Range<f64>) -> Result<()> {
    // Until the exclusion is committed, nothing counts as left to move.
    let points = report.timeline.drain.iter().skip_while(|point| point.bytes_left == 0);
    let points: Vec<_> = points.map(|point| (point.at_seconds, point.bytes_left as f64 / 1e6)).collect();
    let top = points.iter().map(|point| point.1).fold(1.0, f64::max) * 1.15;
    let mut chart = panel(area).build_cartesian_2d(seconds, 0.0..top)?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .label_style(FONT)
        .y_labels(5)
        .y_desc("MB left to move")
        .draw()?;
    chart.draw_series(LineSeries::new(points, DRAIN.stroke_width(2)))?;
    let events = [
        (Some(report.requested_at_seconds), " shrink asked for"),
        (report.zone_lost_at_seconds, " zone lost"),
        (report.deletion.as_ref().map(|deletion| deletion.at_seconds), " every pod deleted"),
    ];
    for (row, (at, label)) in events.into_iter().filter_map(|(at, label)| Some((at?, label))).enumerate() {
        chart.draw_series(LineSeries::new([(at, 0.0), (at, top)], BLACK))?;
        chart.draw_series([Text::new(label, (at, top * (0.99 - 0.1 * row as f64)), FONT)])?;
    }
    Ok(())
}

fn latency(report: &Report, area: &Area, seconds: Range<f64>) -> Result<()> {
    let timeline = &report.timeline.latency;
    let timeline = &timeline[timeline.partition_point(|interval| interval.at_seconds < seconds.start)..];
    let top = timeline.iter().map(|all| all.writes.p99_ms.max(all.reads.p99_ms)).fold(10.0, f64::max) * 2.0;
    let mut chart = panel(area).build_cartesian_2d(seconds, (0.1..top).log_scale())?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).label_style(FONT).x_desc("seconds").y_desc("p99 in each 250 ms, ms").draw()?;
    let kinds: [(_, _, Pick); 2] =
        [("writes", WRITES, |all| &all.writes), ("reads", READS, |all| &all.reads)];
    for (name, colour, pick) in kinds {
        let style = colour.stroke_width(2);
        let point = |interval: &Interval| (interval.at_seconds, pick(interval).p99_ms.max(0.1));
        // The line breaks where nothing was answered.
        let stretches = timeline.split(|interval| pick(interval).count == 0);
        let line = chart.draw_series(
            stretches.map(|stretch| PathElement::new(Vec::from_iter(stretch.iter().map(point)), style)),
        )?;
        line.label(name).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.label_font(FONT).background_style(WHITE).position(SeriesLabelPosition::UpperLeft).draw()?)
}
