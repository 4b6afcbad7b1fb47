// What is wrong with a NESTML text, and where.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <stdexcept>

#include "simulator/equations/graph.hpp"
#include "simulator/equations/verdict.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim::nestml {

/// Both count from 1.
struct Place {
  std::uint32_t line = 1;
  std::uint32_t column = 1;
};

struct Refusal : std::runtime_error {
  Refusal(Place where, const std::string& cause) : std::runtime_error(cause), place(where) {}
  Place place;
};

template <class... Values>
[[noreturn]] void refuse(Place place, fmt::format_string<Values...> cause, Values&&... values) {
  throw Refusal(place, fmt::format(cause, std::forward<Values>(values)...));
}

inline std::string describe(std::string_view file, Place place) {
  return fmt::format("{}:{}:{}", file, place.line, place.column);
}

/// Gathers a Verdict.
class Findings {
 public:
  /// As refuse(), but the reading goes on. The first one counts.
  template <class... Values>
  void object(Place place, fmt::format_string<Values...> cause, Values&&... values) {
    if (!objection_) objection_.emplace(place, fmt::format(cause, std::forward<Values>(values)...));
  }
  /// Turns a refusal of `work` into an objection.
  template <class Work>
  void attempt(Work work) try {
    work();
  } catch (const Refusal& refusal) {
    object(refusal.place, "{}", refusal.what());
  }
  void note_misread(bool is_so = true) { was_misread_ |= is_so; }

  equations::Verdict verdict(std::string_view file) const {
    return {objection_ ? fmt::format("{}: {}", describe(file, objection_->place), objection_->what()) : "",
            was_misread_};
  }

 private:
  std::optional<Refusal> objection_;
  bool was_misread_ = false;
};

/// Returns what `work` does, and turns its refusals into InputErrors that name the file.
template <class Work>
auto within_file(std::string_view file, Work work) try {
  return work();
} catch (const Refusal& refusal) {
  throw InputError(fmt::format("{}: {}", describe(file, refusal.place), refusal.what()));
} catch (const equations::TooLarge& error) {
  throw InputError(fmt::format("{}: {}", describe(file, {}), error.what()));
}

}  // namespace spikemux::sim::nestml
