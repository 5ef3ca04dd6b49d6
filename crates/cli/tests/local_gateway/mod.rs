//! `ebb gateway`. Each runs in a home of its own, as on an application's machine.

mod scripts;
mod serving;
mod trust;
mod watches;

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;

use ebb_check::{Connection, Endpoint, Value};

use crate::support::{BINARY, Ebb, Outcome, PATIENCE, Tool, eventually};

/// An application's machine, with a token for the cluster `db`.
struct Machine {
    // Before `home`, so that it ends first.
    process: Option<Tool>,
    home: Ebb,
    orchestrator: String,
    address: SocketAddr,
}

impl Machine {
    /// `token` is the rest of `ebb token create`.
    fn with_token(control: &Ebb, token: &str) -> Machine {
        let (home, address) = (Ebb::extra(), (ebb_loopback::ip(), 0).into());
        fs::write(home.home().join("token"), control.ok(&format!("token create {token}"))).unwrap();
        std::os::unix::fs::symlink(BINARY, home.home().join("ebb")).unwrap();
        let orchestrator = fs::read_to_string(control.home().join("orchestrator/address")).unwrap();
        let address = std::net::TcpListener::bind::<SocketAddr>(address).unwrap().local_addr().unwrap();
        Machine { process: None, home, orchestrator: format!("https://{}", orchestrator.trim()), address }
    }

    fn serving(control: &Ebb, token: &str, users: &str) -> Machine {
        let mut machine =
            Machine::with_token(control, &format!("{token} --role gateway --cluster db --user {users}"));
        machine.start();
        machine
    }

    fn file(&self, name: &str) -> PathBuf {
        self.home.home().join(name)
    }

    fn command(&self, cluster: &str, listen: SocketAddr) -> Command {
        let mut command = Command::new(self.file("ebb"));
        command.args(["gateway", cluster, "--listen", &listen.to_string(), "--connect", &self.orchestrator]);
        command.env("EBB_HOME", self.home.home());
        command
    }

    /// Returns what it says.
    #[track_caller]
    fn refuses(&self, code: i32, cluster: &str, listen: SocketAddr) -> String {
        Outcome::from(self.command(cluster, listen).output().unwrap()).exited(code, "gateway").stderr
    }

    fn start(&mut self) {
        self.process = None;
        let log = File::create(self.file("log")).unwrap();
        self.process = Some(Tool(self.command("db", self.address).stderr(log).spawn().unwrap()));
        self.await_log("serving db", 1);
    }

    fn log(&self) -> String {
        fs::read_to_string(self.file("log")).unwrap_or_default()
    }

    fn await_log(&mut self, part: &str, times: usize) {
        eventually(part, || {
            assert_eq!(self.process().try_wait().unwrap(), None);
            (self.log().matches(part).count() >= times).then_some(())
        });
    }

    fn process(&mut self) -> &mut std::process::Child {
        &mut self.process.as_mut().expect("it was started").0
    }

    /// That of a user, with this gateway's address.
    fn url(&self, url: &str) -> String {
        format!("{}@{}", url.rsplit_once('@').unwrap().0, self.address)
    }

    /// `None` if the password is refused.
    fn log_in(&self, user: &str, url: &str) -> Option<Connection> {
        let mut connection = Connection::open(self.address, PATIENCE).unwrap();
        let reply = connection.call(&["AUTH", user, &Endpoint::parse(url).unwrap().password]).unwrap();
        (reply == Value::Status("OK".into())).then(|| {
            connection.call(&["CLIENT", "NO-TIMEOUT", "ON"]).unwrap();
            connection
        })
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("the gateway at {}:\n{}", self.address, self.log());
        }
    }
}

#[track_caller]
fn call(connection: &mut Connection, line: &str) -> Value {
    connection.call(&Vec::from_iter(line.split(' '))).unwrap()
}
