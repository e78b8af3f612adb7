//! p99 against offered load as SVG, with both axes logarithmic and a line for each run.

use std::fmt::Write;

use crate::latency::P99_LIMIT_MS;
use crate::report::Report;

const LEFT: f64 = 70.0;
const RIGHT: f64 = 700.0;
const TOP: f64 = 50.0;
const BOTTOM: f64 = 380.0;
/// Anything slower, refusals included, is drawn at the top edge as a hollow point.
const P99_SHOWN_MAX_MS: f64 = 1_000.0;
const COLOURS: [&str; 5] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#555555"];

pub(crate) fn draw(reports: &[Report]) -> String {
    let rates = || reports.iter().flat_map(|report| &report.phases).map(|phase| phase.rate);
    let (low, high) = (rates().fold(f64::MAX, f64::min) / 1.2, rates().fold(1.0, f64::max) * 1.2);
    let x = |rate: f64| LEFT + (RIGHT - LEFT) * (rate / low).ln() / (high / low).ln();
    let y =
        |ms: f64| BOTTOM - (BOTTOM - TOP) * ms.clamp(1.0, P99_SHOWN_MAX_MS).log(P99_SHOWN_MAX_MS);
    let ticks = || (0..8).flat_map(|power| [1.0, 2.0, 5.0].map(|step| step * 10f64.powi(power)));

    let mut svg = String::new();
    let mut put =
        |element: std::fmt::Arguments| writeln!(svg, "{element}").expect("writing to memory");
    put(format_args!(
        r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 720 440" font-family="sans-serif" font-size="13" text-anchor="middle">
<rect width="720" height="440" fill="white"/>
<text x="385" y="425">Payments offered a second</text>
<text transform="translate(20 215) rotate(-90)">p99 from submit to receipt, ms</text>
<text x="{RIGHT}" y="28" text-anchor="end">○ over 1 s, or over 1% refused</text>"#
    ));
    for rate in ticks().filter(|rate| (low..high).contains(rate)) {
        let x = x(rate);
        put(format_args!(
            r##"<path d="M{x:.1} {TOP}V{BOTTOM}" stroke="#ddd"/><text x="{x:.1}" y="400">{rate}</text>"##
        ));
    }
    for ms in ticks().take_while(|&ms| ms <= P99_SHOWN_MAX_MS) {
        let (y, colour) = (y(ms), if ms == P99_LIMIT_MS { "#333" } else { "#ddd" });
        put(format_args!(
            r#"<path d="M{LEFT} {y:.1}H{RIGHT}" stroke="{colour}"/><text x="62" y="{y:.1}" dy="4" text-anchor="end">{ms}</text>"#
        ));
    }
    for (line, (report, colour)) in reports.iter().zip(COLOURS.iter().cycle()).enumerate() {
        let mut points: Vec<_> = report.phases.iter().map(|it| (it.rate, it.main.p99_ms)).collect();
        points.sort_by(|a, b| a.0.total_cmp(&b.0));
        let path: Vec<_> =
            points.iter().map(|&(rate, ms)| format!("{:.1},{:.1}", x(rate), y(ms))).collect();
        put(format_args!(
            r#"<polyline points="{}" fill="none" stroke="{colour}" stroke-width="2"/>"#,
            path.join(" ")
        ));
        for (rate, ms) in points {
            let fill = if ms > P99_SHOWN_MAX_MS { "white" } else { colour };
            put(format_args!(
                r#"<circle cx="{:.1}" cy="{:.1}" r="4" fill="{fill}" stroke="{colour}"/>"#,
                x(rate),
                y(ms)
            ));
        }
        let (x, name) = (LEFT + 90.0 * line as f64, &report.name);
        put(format_args!(
            r#"<text x="{x}" y="28" fill="{colour}" text-anchor="start">● {name}</text>"#
        ));
    }
    put(format_args!("</svg>"));
    svg
}
