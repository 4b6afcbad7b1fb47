#include "simulator/output/report_times.hpp"

#include <cmath>
#include <limits>

namespace spikemux::sim {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();
constexpr double libsonata_tolerance_ms = 1e-6;

struct TimeAxis {
  TimeAxis(double first_ms, double step_ms, std::uint64_t frames)
      : step(step_ms), stop(first_ms + static_cast<double>(frames) * step), summed_stop(first_ms) {
    while ((stop - first_ms) / step < static_cast<double>(frames)) stop = std::nextafter(stop, infinity);
    for (std::uint64_t frame = 0; frame < frames; ++frame) summed_stop += step;
  }

  bool has_frame_too_many() const { return summed_stop < stop - libsonata_tolerance_ms; }

  double step;
  double stop;
  double summed_stop;
};

}  // namespace

std::array<double, 3> report_times(double first_ms, double interval_ms, std::uint64_t frames) {
  const TimeAxis exact(first_ms, interval_ms, frames);
  const auto error = [&](const TimeAxis& times) {
    return times.has_frame_too_many() ? infinity : std::abs(times.summed_stop - exact.stop);
  };
  TimeAxis best = exact;
  if (error(exact) > libsonata_tolerance_ms) {
    // Multiples of the stop's last digit add up without error. Of the steps between two of them, take the one
    // that leaves libsonata's last frame nearest to its time.
    constexpr int parts = 16;
    const double digit = std::nextafter(exact.stop, infinity) - exact.stop;
    const double lowest = std::floor(interval_ms / digit) * digit;
    for (int part = 0; part <= parts; ++part) {
      const TimeAxis other(first_ms, lowest + digit * part / parts, frames);
      if (error(other) < error(best)) best = other;
    }
    if (error(best) > libsonata_tolerance_ms && !exact.has_frame_too_many()) best = exact;
  }
  return {first_ms, best.stop, best.step};
}

}  // namespace spikemux::sim
