//! `ebb agent`: makes this machine a host of an orchestrator elsewhere.

use std::convert::Infallible;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use ebb_api::{Client, ControllerList, Credentials, Login, validate_name};
use ebb_host::host_dir::{HostDir, TAKE_OVER};
use ebb_host::process::Role;
use ebb_host::{FORMAT, PortRange, Settings, Setup, files};
use ebb_release::Programs;
use ebb_tls::Keyring;

use super::Installation;
use crate::options::{parse_ip, resolve};

#[derive(Clone, Debug, clap::Args)]
pub struct JoinOptions {
    /// The orchestrator, as https://HOST:PORT
    #[arg(long, value_name = "URL")]
    pub join: String,
    /// What `ebb token create NAME --role join` printed. It is needed only until the host has joined
    #[arg(long, value_name = "FILE")]
    pub token_file: PathBuf,
    /// The zone that this machine is in
    #[arg(long)]
    pub zone: String,
    /// This host's name [default: the machine's]
    #[arg(long)]
    pub name: Option<String>,
    /// The address that members listen on [default: the one that reaches the orchestrator]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_ip)]
    pub advertise: Option<IpAddr>,
    /// The ports that members may take, one each
    #[arg(long, value_name = "FIRST-LAST", default_value_t)]
    pub ports: PortRange,
    /// Take this name and its members from another machine, which you know to be off for good
    #[arg(long)]
    pub take_over: bool,
}

impl Installation {
    /// Becomes the agent, in the foreground. Returns only if it can't.
    pub fn join(&self, options: JoinOptions) -> Result<Infallible> {
        let machine = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let name = options.name.unwrap_or_else(machine);
        validate_name("host", &name)?;
        validate_name("zone", &options.zone)?;
        let (token_file, dir) =
            (std::path::absolute(&options.token_file)?, HostDir(self.home.host_dir(&name)));
        crate::conversion::refuse_unstamped(&dir)?;
        let own = Keyring::of_host(&dir.0).ok().map(Login::Identity);
        // A service gives the same flags at each start, and the file was erased after the first.
        let login =
            Credentials::read(&token_file).map(Login::Token).or_else(|error| own.clone().ok_or(error))?;
        let (last, installation) = (own.map(|own| own.installation()), login.installation());
        let controller = Keyring::of_controller(self.home.root()).map(Login::Identity);
        ensure!(
            Programs::of(&self.home).noted().is_none()
                || !controller.is_ok_and(|it| it.installation() != installation),
            "{} belongs to another installation; choose another home with --home or EBB_HOME",
            self.home.root().display()
        );
        let has_identity = last == Some(installation);
        let token_file = matches!(login, Login::Token(_)).then_some(token_file);
        let urls = Client::for_url_with(&options.join, login, None)?.urls()?;
        let ip = options.advertise.map_or_else(|| route_to(urls[0].trim_start_matches("https://")), Ok)?;
        let url = urls.join(",");

        files::create_private_dir(&dir.0)?;
        ensure!(files::lock_soon(&dir.lock())?.is_some(), "the agent of host {name} is already running");
        let marker = dir.0.join(TAKE_OVER);
        match options.take_over {
            true => files::write_json(&marker, &())?,
            false => drop(std::fs::remove_file(marker)),
        }
        self.switch_installation(&dir, last, installation)
            .context("cannot set another installation's records aside")?;
        let JoinOptions { zone, ports, .. } = options;
        let settings = Settings { format: FORMAT, name, zone, ip, ports, url: Some(url), token_file };
        match files::update_json(&dir.settings(), &settings) {
            // A host that has joined needs no token, and must start on a full disk.
            Err(_) if has_identity => {
                files::update_json(&dir.settings(), &Settings { token_file: None, ..settings })?
            }
            saved => saved?,
        }
        ebb_files::sync_folder_of(&dir.0)?;
        close_fds::set_fds_cloexec_threadsafe(3, &[]);
        Err(Role::Agent.command(&self.executable, &dir.settings()).exec()).context("cannot start the agent")
    }

    /// A host follows only the records of the installation that it joins. The others' are kept, since the token may be a mistake.
    fn switch_installation(&self, dir: &HostDir, last: Option<u64>, next: u64) -> Result<()> {
        let left = last.filter(|last| *last != next);
        if left.is_some() {
            ControllerList::in_folder(&dir.0).write(&[])?;
        }
        for file in dir.records().into_iter().chain([Programs::of(&self.home).note_file()]) {
            let kept = |installation: u64| file.with_added_extension(format!("{installation:016x}"));
            // Until the host has its new identity, each start comes here again. So even the lack of a file is kept.
            if let Some(aside) = left.map(kept).filter(|it| !it.exists()) {
                file.parent().map_or(Ok(()), files::create_private_dir)?;
                if file.exists() { std::fs::rename(&file, aside) } else { std::fs::write(aside, "") }?;
                ebb_files::sync_folder_of(&file)?;
            }
            if kept(next).metadata().is_ok_and(|it| it.len() == 0) {
                std::fs::remove_file(kept(next))?;
            } else if !file.exists() && kept(next).exists() {
                std::fs::rename(kept(next), &file)?;
            }
        }
        Ok(())
    }

    /// The hosts that `ebb agent` has set up in this home.
    pub(super) fn joined_hosts(&self) -> Result<Vec<Settings>> {
        let has_setup = Setup::read(&self.home)?.is_some();
        let mut joined = Vec::new();
        for file in self.hosts().map(|dir| dir.settings()).filter(|file| file.exists()) {
            match files::read_json::<Settings>(&file) {
                Ok(settings) => joined.extend(settings.url.is_some().then_some(settings)),
                // `ebb up` writes its own hosts' settings anew.
                Err(_) if has_setup => {}
                Err(error) => return Err(error.context("start this host again with `ebb agent`")),
            }
        }
        Ok(joined)
    }
}

/// Connecting a UDP socket chooses a route, and sends nothing.
pub(super) fn route_to(orchestrator: &str) -> Result<IpAddr> {
    let find = || -> Result<IpAddr> {
        let target = resolve(orchestrator)?;
        let any =
            if target.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((any, 0))?;
        socket.connect(target)?;
        Ok(socket.local_addr()?.ip())
    };
    find()
        .with_context(|| format!("cannot find a route to {orchestrator}; check --join, or give --advertise"))
}
