//! Pure decisions about a cluster: admission, leavers, coordinators, next steps.
