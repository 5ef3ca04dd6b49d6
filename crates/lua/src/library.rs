//! All that a script can name.

mod base;
mod bit;
pub(crate) mod json;
mod msgpack;
mod packing;
mod random;
pub(crate) mod redis;
mod strings;
mod tables;

use std::rc::Rc;

use mlua::{Lua, Result, Table};

use self::tables::VIEWS;
use crate::call::Library;
use crate::errors::SANDBOX;
use crate::state::State;

pub(crate) struct Environment {
    /// A script's read-only view of its globals.
    pub seen: Table,
    /// These two are behind such views.
    pub globals: Table,
    pub redis: Table,
}

pub(crate) fn environment(lua: &Lua, state: &Rc<State>) -> Result<Environment> {
    let library = |fill: &dyn Fn(&Library) -> Result<()>| {
        let library = Library::new(lua, state)?;
        fill(&library).map(|()| library.table)
    };
    let (views, redis) = (lua.create_table()?, library(&redis::fill)?);
    lua.set_named_registry_value(VIEWS, &views)?;
    let native = lua.create_table_from([
        ("base", library(&base::fill)?),
        ("bit", library(&bit::fill)?),
        ("cjson", library(&json::fill)?),
        ("cmsgpack", library(&msgpack::fill)?),
        ("math", library(&random::fill)?),
        ("redis", redis.clone()),
        ("string", library(&strings::fill)?),
        ("struct", library(&packing::fill)?),
        ("table", library(&|library| tables::fill(library, lua))?),
    ])?;
    let sandbox = lua.load(include_str!("library/sandbox.lua")).set_name(format!("@{SANDBOX}"));
    let (seen, globals) = sandbox.call((native, views))?;
    Ok(Environment { seen, globals, redis })
}
