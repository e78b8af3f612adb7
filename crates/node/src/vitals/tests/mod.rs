mod links;
mod power;
mod ranking;
mod rule;
mod strain;
