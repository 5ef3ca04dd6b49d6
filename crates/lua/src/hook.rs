//! The hook by which a script's own instructions are charged.

use std::rc::Rc;

use mlua::debug::DebugEvent;
use mlua::{HookTriggers, Lua, Result, VmState};

use crate::state::State;

/// The budget is checked after so many instructions. One may take a tenth of a second, so they are few.
const STRIDE: u32 = 4;

/// One `..` may call 200 metamethods in C, with no instruction between them. So once a script has a metatable of its own,
/// the hook also `watches_calls`. Other scripts are spared that cost.
pub(crate) fn set(lua: &Lua, state: &Rc<State>, watches_calls: bool) -> Result<()> {
    state.watches_calls.set(watches_calls);
    let triggers =
        HookTriggers { on_calls: watches_calls, ..HookTriggers::new().every_nth_instruction(STRIDE) };
    let state = state.clone();
    lua.set_global_hook(triggers, move |_, debug| {
        let steps = if watches_calls && debug.event() == DebugEvent::Call { 0 } else { STRIDE };
        state.charge(steps as usize).map(|()| VmState::Continue)
    })
}

/// Must follow each run.
pub(crate) fn reset(lua: &Lua, state: &Rc<State>) -> Result<()> {
    if state.watches_calls.get() { set(lua, state, false) } else { Ok(()) }
}
