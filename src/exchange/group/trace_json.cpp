#include "exchange/group/trace_json.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <limits>
#include <map>
#include <tuple>

namespace spikemux {
namespace {

using Event = Trace::Event;
using Kind = Trace::Kind;

/// Room for the slice at an arrow's end, inside the one that ends with its event.
constexpr std::int64_t least_gap_ns = 4;

bool is_phase(const Event& event) { return event.kind <= Kind::wait; }

struct Arrow {
  std::size_t id = 0;
  const Event* sent = nullptr;
};

/// Each arrow, under both events of a frame whose sending and coming are in the trace.
using Arrows = std::map<const Event*, Arrow>;

/// A recovery repeats steps, and a restarted rank knows only their last time. So it pairs from the end.
Arrows pair_up(const std::vector<std::vector<Event>>& by_rank) {
  std::map<std::tuple<Step, Rank, Rank>, std::array<std::vector<const Event*>, 2>> frames;
  for (Rank rank = 0; rank < by_rank.size(); ++rank) {
    Step step = 0;
    for (const Event& event : by_rank[rank]) {
      if (event.kind == Kind::begin) step = event.value;
      if (event.kind == Kind::sent) frames[{step, rank, event.value}][0].push_back(&event);
      if (event.kind == Kind::received) frames[{step, event.value, rank}][1].push_back(&event);
    }
  }
  Arrows arrows;
  for (auto& [key, ends] : frames) {
    for (auto& [sent, received] = ends; !sent.empty() && !received.empty();
         sent.pop_back(), received.pop_back()) {
      const Arrow arrow = {arrows.size() / 2 + 1, sent.back()};
      arrows[sent.back()] = arrows[received.back()] = arrow;
    }
  }
  return arrows;
}

/// Delays the exchange's events until each follows the one before it, and a frame's coming its sending.
void put_in_causal_order(std::vector<std::vector<Event>>& by_rank, const Arrows& arrows) {
  constexpr int most_passes = 100;  // Only wrong pairs can form a circle.
  bool changed = true;
  for (int pass = 0; changed && pass < most_passes; ++pass) {
    changed = false;
    for (std::vector<Event>& events : by_rank) {
      std::int64_t earliest = std::numeric_limits<std::int64_t>::min();
      for (Event& event : events) {
        if (is_phase(event)) continue;
        if (const auto found = arrows.find(&event); event.kind == Kind::received && found != arrows.end())
          earliest = std::max(earliest, found->second.sent->time_ns + least_gap_ns);
        changed = changed || event.time_ns < earliest;
        event.time_ns = std::max(event.time_ns, earliest);
        earliest = event.time_ns + least_gap_ns;
      }
    }
  }
}

/// Shows a rank as a process with two threads. One has worker 0's phases. The other has a slice for each
/// frame, from the exchange's last event up to the frame's coming, and an arrow that leads there from its
/// sending.
class RankWriter {
 public:
  RankWriter(std::string& json, Rank rank, const Machines& machines, std::int64_t start_ns,
             const Arrows& arrows)
      : json_(json), rank_(rank), start_ns_(start_ns), arrows_(arrows) {
    name("process", 0, fmt::format("rank {} on machine {}", rank, machines.of(rank)));
    name("thread", phases, "worker 0");
    name("thread", frames, "exchange");
  }

  void write(const Event& event) {
    if (is_phase(event)) {
      constexpr std::array names{"compute", "deliver", "wait"};
      if (phase_ != nullptr)
        slice(phases, names.at(static_cast<std::size_t>(phase_->kind)), phase_->time_ns, event.time_ns);
      phase_ = &event;
      return;
    }
    if (event.kind == Kind::begin) {
      step_ = event.value;
    } else if (event.kind == Kind::sent) {
      slice(frames, fmt::format("to rank {}", event.value), last_->time_ns, event.time_ns);
      arrow("s", event);
    } else {
      slice(frames, fmt::format("from rank {}", event.value), last_->time_ns, event.time_ns);
      arrow("f", event);
    }
    last_ = &event;
  }

 private:
  static constexpr int phases = 1;
  static constexpr int frames = 2;

  template <class... Args>
  void print(const char* type, int track, fmt::format_string<Args...> fields, Args&&... args) {
    json_ += json_.empty() ? "[\n" : ",\n";
    fmt::format_to(std::back_inserter(json_), R"({{"ph":"{}","pid":{},"tid":{},)", type, rank_ + 1,
                   2 * rank_ + track);
    fmt::format_to(std::back_inserter(json_), fields, std::forward<Args>(args)...);
    json_ += '}';
  }

  void name(const char* what, int track, const std::string& text) {
    print("M", track, R"("name":"{}_name","args":{{"name":"{}"}})", what, text);
  }

  void slice(int track, std::string_view text, std::int64_t from_ns, std::int64_t to_ns) {
    print("X", track, R"("name":"{}","ts":{:.3f},"dur":{:.3f},"args":{{"step":{}}})", text,
          us(from_ns - start_ns_), us(to_ns - from_ns), step_);
  }

  /// Perfetto leads an arrow from the slice that begins first, and a long wait begins before the sending. So
  /// each end has a tiny slice of its own, just inside the one that ends with `event`.
  void arrow(const char* end, const Event& event) {
    const auto found = arrows_.find(&event);
    if (found == arrows_.end()) return;
    slice(frames, "frame", event.time_ns - 3, event.time_ns - 1);
    print(end, frames, R"("name":"frame","cat":"frame","bp":"e","ts":{:.3f},"id":{})",
          us(event.time_ns - 2 - start_ns_), found->second.id);
  }

  static double us(std::int64_t ns) { return static_cast<double>(ns) * 1e-3; }

  std::string& json_;
  Rank rank_;
  std::int64_t start_ns_;
  const Arrows& arrows_;
  Step step_ = 0;
  const Event* phase_ = nullptr;
  const Event* last_ = nullptr;  // of the exchange
};

}  // namespace

std::string trace_json(std::vector<std::vector<Event>> by_rank, const Machines& machines) {
  std::int64_t start_ns = std::numeric_limits<std::int64_t>::max();
  for (const std::vector<Event>& events : by_rank) {
    if (!events.empty()) start_ns = std::min(start_ns, events.front().time_ns);
  }
  const Arrows arrows = pair_up(by_rank);
  put_in_causal_order(by_rank, arrows);
  std::string json;
  for (Rank rank = 0; rank < by_rank.size(); ++rank) {
    RankWriter writer(json, rank, machines, start_ns, arrows);
    for (const Event& event : by_rank[rank]) writer.write(event);
  }
  return json.empty() ? json : json + "\n]\n";
}

}  // namespace spikemux
