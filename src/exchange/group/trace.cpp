#include "spikemux/trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <limits>
#include <utility>

#include "spikemux/communicator.hpp"

namespace spikemux {
namespace {

using Event = Trace::Event;
using Kind = Trace::Kind;

std::int64_t now_ns(Scheduler& scheduler) { return Duration(scheduler.now().time_since_epoch()).count(); }

/// Collective. How far this process's clock is ahead of rank 0's, if both leave a barrier at the same time.
std::int64_t clock_offset_ns(Communicator& communicator) {
  std::vector<std::uint64_t> own(15);
  for (std::uint64_t& time : own) {
    communicator.barrier(Channel::main);
    time = now_ns(communicator.scheduler());
  }
  const std::vector<std::uint64_t> first =
      all_reduce(communicator, Channel::main,
                 communicator.rank() == 0 ? own : std::vector<std::uint64_t>(own.size()), Reduction::sum);
  std::vector<std::int64_t> offsets;
  for (std::size_t i = 0; i < own.size(); ++i)
    offsets.push_back(static_cast<std::int64_t>(own[i] - first[i]));
  std::ranges::sort(offsets);
  return offsets[offsets.size() / 2];
}

/// Shows a rank as a process with two threads. One has worker 0's phases. The other has a slice for each
/// frame, from the exchange's last event up to the frame's coming, and an arrow that leads there from its
/// sending.
class RankWriter {
 public:
  RankWriter(std::string& json, Rank rank, const Machines& machines, std::int64_t start_ns)
      : json_(json), rank_(rank), start_ns_(start_ns) {
    name("process", 0, fmt::format("rank {} on machine {}", rank, machines.of(rank)));
    name("thread", phases, "worker 0");
    name("thread", frames, "exchange");
  }

  void write(const Event& event) {
    if (event.kind <= Kind::wait) {
      constexpr std::array names{"compute", "deliver", "wait"};
      if (phase_ != nullptr) slice(phases, names.at(static_cast<std::size_t>(phase_->kind)), *phase_, event);
      phase_ = &event;
      return;
    }
    if (event.kind == Kind::begin) {
      step_ = event.value;
    } else if (event.kind == Kind::sent) {
      slice(frames, fmt::format("to rank {}", event.value), *last_, event);
      arrow("s", event, rank_, event.value);
    } else {
      slice(frames, fmt::format("from rank {}", event.value), *last_, event);
      arrow("f", event, event.value, rank_);
    }
    last_ = &event;
  }

 private:
  static constexpr int phases = 1;
  static constexpr int frames = 2;

  template <class... Args>
  void print(const char* type, int lane, fmt::format_string<Args...> fields, Args&&... args) {
    json_ += json_.empty() ? "[\n" : ",\n";
    fmt::format_to(std::back_inserter(json_), R"({{"ph":"{}","pid":{},"tid":{},)", type, rank_ + 1,
                   2 * rank_ + lane);
    fmt::format_to(std::back_inserter(json_), fields, std::forward<Args>(args)...);
    json_ += '}';
  }

  void name(const char* what, int lane, const std::string& text) {
    print("M", lane, R"("name":"{}_name","args":{{"name":"{}"}})", what, text);
  }

  void slice(int lane, std::string_view text, const Event& from, const Event& to) {
    print("X", lane, R"("name":"{}","ts":{:.3f},"dur":{:.3f},"args":{{"step":{}}})", text,
          us(from.time_ns - start_ns_), us(to.time_ns - from.time_ns), step_);
  }

  /// Just inside the slice that ends with `event`.
  void arrow(const char* end, const Event& event, Rank from, Rank to) {
    print(end, frames, R"("name":"frame","cat":"frame","bp":"e","ts":{:.3f},"id":{})",
          us(event.time_ns - start_ns_ - 1),
          (std::uint64_t{step_} % (1U << 20) * max_processes + from) * max_processes + to);
  }

  static double us(std::int64_t ns) { return static_cast<double>(ns) * 1e-3; }

  std::string& json_;
  Rank rank_;
  std::int64_t start_ns_;
  Step step_ = 0;
  const Event* phase_ = nullptr;
  const Event* last_ = nullptr;  // of the exchange
};

}  // namespace

void Trace::add(Kind kind, std::uint32_t value) {
  const std::lock_guard lock(mutex_);
  if (kind == Kind::begin) {
    intervals_.emplace_back();
    if (intervals_.size() > most_intervals_) intervals_.pop_front();
  }
  if (!intervals_.empty()) intervals_.back().push_back({now_ns(scheduler_), kind, value});
}

Trace::Kind Trace::enter(Kind phase) {
  if (phase != phase_) add(phase);
  return std::exchange(phase_, phase);
}

std::string Trace::gather(Communicator& communicator) const {
  const std::int64_t offset_ns = clock_offset_ns(communicator);
  std::vector<Event> own;
  for (const std::vector<Event>& events : intervals_) own.insert(own.end(), events.begin(), events.end());
  for (Event& event : own) event.time_ns -= offset_ns;
  std::vector<Parcel> parcels(1);
  ByteWriter(parcels[0].bytes).array(own);
  parcels = communicator.all_to_all(Channel::main, std::move(parcels));

  std::vector<std::vector<Event>> all;
  std::int64_t start_ns = std::numeric_limits<std::int64_t>::max();
  for (const Parcel& parcel : parcels) {
    all.push_back(ByteReader(parcel.bytes).array<Event>());
    if (!all.back().empty()) start_ns = std::min(start_ns, all.back().front().time_ns);
  }
  std::string json;
  for (std::size_t i = 0; i < all.size(); ++i) {
    RankWriter writer(json, parcels[i].peer, communicator.machines(), start_ns);
    for (const Event& event : all[i]) writer.write(event);
  }
  return json.empty() ? json : json + "\n]\n";
}

}  // namespace spikemux
