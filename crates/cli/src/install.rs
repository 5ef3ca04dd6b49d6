//! Commands that start, stop or hurt this machine's processes.

use anyhow::Result;
use ebb_api::Home;
use ebb_install::Installation;
use serde_json::json;

use crate::args::Install;
use crate::output::{self, Format};
use crate::view::units::{count, some_of};

pub fn run(home: &Home, action: Install, format: Format) -> Result<()> {
    let installation = Installation::current(home)?;
    if matches!(&action, Install::Up(options) if options.foreground) {
        return installation.supervise().map(drop);
    }
    if let Install::Up(_) | Install::Agent(_) = action {
        installation.defer_to_its_own_program(matches!(&action, Install::Up(it) if it.convert))?;
    }
    match action {
        Install::Up(options) => {
            let report = installation.up(&options)?;
            report.warnings.iter().for_each(|warning| output::note(&format!("warning: {warning}")));
            format.print(&report, |report| {
                let (hosts, zones) = (count(report.hosts, "host"), count(report.zones, "zone"));
                let started =
                    if report.started.is_empty() { "nothing".into() } else { some_of(&report.started) };
                let done = if options.recover_controllers {
                    "recovered the controllers".into()
                } else {
                    format!("started {started}")
                };
                let here =
                    if report.hosts == 0 { String::new() } else { format!(", with {hosts} in {zones}") };
                format!("{done}\nready at {}{here}\n", report.url)
            })
        }
        Install::Down => {
            let stopped = installation.down()?;
            format.print(&json!({ "stopped": stopped }), |_| {
                format!("stopped {}; all data is kept\n", count(stopped, "process"))
            })
        }
        Install::Agent(options) => installation.join(options).map(drop),
        Install::Connect(options) => {
            let url = installation.connect(&options)?;
            format.print(&json!({ "url": url }), |_| format!("commands in this home now go to {url}\n"))
        }
        Install::Kubeconfig => {
            let kubeconfig = installation.kubeconfig()?;
            format.print(&serde_saphyr::from_str::<serde_json::Value>(&kubeconfig)?, |_| kubeconfig.clone())
        }
        Install::KubectlToken => Format::Json.print(&installation.kubectl_token()?, |_| String::new()),
        Install::Chaos(fault) => {
            let done = ebb_chaos::inject(&installation, &fault)?;
            format.print(&json!({ "message": done }), |_| format!("{done}\n"))
        }
    }
}
