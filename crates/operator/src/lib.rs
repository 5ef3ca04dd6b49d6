//! The loop that carries out the plan.
