//! Gives the failures of upkeep their codes and their public words.

use forewarn_types::alarm;
use forewarn_types::alarm::Alarm;

/// An [`Alarm`] in the error adds its words.
pub(crate) fn of_job((code, doing): crate::upkeep::Job, error: &anyhow::Error) -> Alarm {
    let fails = alarm!(code = code, "{} fails", doing);
    let alarm = error.downcast_ref().into_iter().fold(fails.clone(), Alarm::and);
    alarm.in_full(fails.because(error))
}
