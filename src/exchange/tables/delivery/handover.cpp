#include "spikemux/detail/handover.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <thread>
#include <utility>

#include "base/spin.hpp"

namespace spikemux::detail {
namespace {

constexpr std::size_t line_bytes = 64;
/// What a worker writes should still be in its cache when it is read.
constexpr std::size_t most_bytes_per_sender = 512 << 10;
/// The first guess at the share of all synapses that an interval reaches. A full burst then takes at most so
/// many laps, unless the lanes are at their longest.
constexpr double most_laps = 256;
constexpr std::size_t posts_per_lap = 4;
constexpr std::size_t items_per_piece = 128;
/// How far a worker fetches ahead in its lanes, whose lines come from other cores.
constexpr std::size_t pieces_ahead = 3;

/// An odd number of cache lines, so that the lanes' heads fall into different cache sets.
std::size_t lane_bytes_for(Worker workers, double deliveries, std::size_t item_bytes) {
  const double mean = deliveries / workers / workers;
  const auto wanted = static_cast<std::size_t>(mean + 2 * std::sqrt(mean)) * item_bytes;
  const std::size_t bytes = std::max(item_bytes, std::min(wanted, most_bytes_per_sender / workers));
  return ((bytes + line_bytes - 1) / line_bytes | 1) * line_bytes;
}

/// Empty if there is no memory, since the other workers wait to hear of it.
LargeArray<std::byte> try_to_allocate(std::size_t bytes) try {
  return LargeArray<std::byte>(bytes, RaggedEnd::thrifty);
} catch (const std::bad_alloc&) {
  return {};
}

/// What one worker tells another. Both counts are bytes since the interval began.
struct Post {
  static constexpr std::uint64_t last = std::uint64_t{1} << 63;  ///< In `sent`: nothing more will come.
  std::atomic<std::uint64_t> sent{0};
  std::atomic<std::uint64_t> taken{0};
};

/// What a worker knows of its two lanes with another.
struct Link {
  std::byte* out = nullptr;
  const std::byte* in = nullptr;
  Post* own_post = nullptr;
  const Post* their_post = nullptr;
  const std::byte* uncounted = nullptr;  ///< The first item in `out` that `sent` leaves out.
  std::uint64_t sent = 0;
  std::uint64_t limit = 0;  ///< Up to which it may send before it must post.
  std::uint64_t taken = 0;
  bool ended = false;  ///< Whether all that will come in has been taken.
};

struct Piece {
  const std::byte* first;
  const std::byte* end;
};

}  // namespace

/// One worker's end of all its lanes.
class alignas(64) Handover::Station {
 public:
  Station(Worker self, Worker workers) : posts_(2 * workers), self_(self), rooms_(workers), links_(workers) {}

  std::size_t lane_bytes() const { return lane_bytes_; }
  std::uint64_t items_sent() const { return items_sent_; }
  std::size_t bytes() const {
    return links_.size() * (2 * sizeof(Post) + sizeof(Room) + sizeof(Link)) +
           pieces_.capacity() * sizeof(Piece);
  }

  Room* begin(const Consumer& consumer, std::byte* lanes, std::size_t lane_bytes, std::span<Station> all) {
    consumer_ = consumer;
    lane_bytes_ = lane_bytes;
    const std::size_t items = lane_bytes / consumer.item_bytes;
    lap_bytes_ = items * consumer.item_bytes;
    room_bytes_ = std::max(items / posts_per_lap, std::min(items, items_per_piece)) * consumer.item_bytes;
    odd_ = !odd_;
    const std::size_t workers = all.size();
    for (Worker other = 0; other < workers; ++other) {
      std::byte* out = lanes + (self_ * workers + other) * lane_bytes;
      const std::byte* in = lanes + (other * workers + self_) * lane_bytes;
      links_[other] = {out, in, &post_to(other, odd_), &all[other].post_to(self_, odd_), out, 0, room_bytes_};
      open_room(other);
      prefetch_to_write(out);
      prefetch_to_write(out + line_bytes);
      // Those of the last interval have been read, and those of this one may be read already.
      post_to(other, !odd_).sent.store(0, std::memory_order_relaxed);
      post_to(other, !odd_).taken.store(0, std::memory_order_relaxed);
    }
    return rooms_.data();
  }

  void make_room(Worker owner) {
    const Link& full = count_sent(owner);
    if (full.sent < full.limit) return open_room(owner);  // it only came to the end of a lap

    for (Worker other = 0; other < links_.size(); ++other) {
      // The line that is being written stays in this core's cache, unless the lane is full without it.
      const Link& link = count_sent(other);
      const std::uint64_t bytes = link.sent - (other == owner ? 0 : link.sent % (8 * consumer_.item_bytes));
      std::atomic<std::uint64_t>& posted = link.own_post->sent;
      posted.store(std::max(bytes, posted.load(std::memory_order_relaxed)), std::memory_order_release);
    }
    take_until([&] { return furthest(full) > full.sent; });
    for (Worker other = 0; other < links_.size(); ++other) {
      links_[other].limit = std::min(links_[other].sent + room_bytes_, furthest(links_[other]));
      open_room(other);
    }
    if (error_) std::rethrow_exception(error_);
  }

  void serve() {
    for (Worker other = 0; other < links_.size(); ++other) {
      const Link& link = count_sent(other);
      std::atomic<std::uint64_t>& posted = link.own_post->sent;
      if (posted.load(std::memory_order_relaxed) != link.sent)
        posted.store(link.sent, std::memory_order_release);
    }
    take();
  }

  void finish(std::exception_ptr error) {
    if (!error_) error_ = std::move(error);
    std::uint64_t bytes = 0;
    for (Worker other = 0; other < links_.size(); ++other) {
      const Link& link = count_sent(other);
      link.own_post->sent.store(link.sent | Post::last, std::memory_order_release);
      bytes += link.sent;
    }
    items_sent_ = bytes / consumer_.item_bytes;
    take_until([&] { return std::ranges::all_of(links_, &Link::ended); });
    if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
  }

 private:
  Post& post_to(Worker other, bool odd) { return posts_[(odd ? posts_.size() / 2 : 0) + other]; }

  const Link& count_sent(Worker other) {
    Link& link = links_[other];
    const auto* next = static_cast<const std::byte*>(rooms_[other].next);
    link.sent += next - std::exchange(link.uncounted, next);
    return link;
  }

  /// How much can have been sent when the lane is full.
  std::uint64_t furthest(const Link& link) const {
    return link.their_post->taken.load(std::memory_order_acquire) + lap_bytes_;
  }

  void open_room(Worker other) {
    Link& link = links_[other];
    const std::size_t at = link.sent % lap_bytes_;
    link.uncounted = link.out + at;
    rooms_[other] = {link.out + at, link.out + at + std::min(link.limit - link.sent, lap_bytes_ - at)};
  }

  /// Whoever waits goes on taking, so two full lanes cannot block each other.
  template <class Done>
  void take_until(Done&& done) {
    const auto progress = [&] {
      if (take() || done()) return true;
      // Looking at every lane is work, which would slow down another thread of this core.
      for (int i = 0; i < 4; ++i) relax_cpu();
      return false;
    };
    do {
      if (spin_until(std::chrono::milliseconds(2), progress)) continue;
      // Any of the others may end the wait, so there is no one word to sleep on.
      while (!progress()) std::this_thread::sleep_for(std::chrono::microseconds(50));
    } while (!done());
  }

  /// Applies all that has been posted to this worker, and frees its room. Returns whether there was any.
  bool take() {
    for (const Link& link : links_) {
      if (!link.ended) prefetch(link.their_post);
    }
    pieces_.clear();
    // Each owner starts with its own lane, so that they do not all read from one cache at once.
    for (Link& link : std::span(links_).subspan(self_)) list_pieces(link);
    for (Link& link : std::span(links_).first(self_)) list_pieces(link);
    if (pieces_.empty()) return false;
    try {
      if (!error_) apply_pieces();
    } catch (...) {
      error_ = std::current_exception();
    }
    for (Link& link : links_) {
      if (!link.ended) link.own_post->taken.store(link.taken, std::memory_order_release);
    }
    return true;
  }

  void list_pieces(Link& link) {
    if (link.ended) return;
    const std::uint64_t posted = link.their_post->sent.load(std::memory_order_acquire);
    link.ended = (posted & Post::last) != 0;
    const std::uint64_t sent = posted & ~Post::last;
    if (link.taken == sent) return;
    for (std::size_t at = link.taken % lap_bytes_; link.taken < sent;) {
      const std::size_t bytes =
          std::min({sent - link.taken, lap_bytes_ - at, items_per_piece * consumer_.item_bytes});
      pieces_.push_back({link.in + at, link.in + at + bytes});
      link.taken += bytes;
      at = at + bytes == lap_bytes_ ? 0 : at + bytes;
    }
  }

  /// In three stages: a piece's lines come, then what its items lead to, and then it is applied.
  void apply_pieces() const {
    const auto call = [&](Consumer::Call function, std::size_t index) {
      if (index < pieces_.size()) function(consumer_.visitor, pieces_[index].first, pieces_[index].end);
    };
    const auto fetch = [&](std::size_t index) {
      if (index >= pieces_.size()) return;
      const Piece piece = pieces_[index];
      for (const std::byte* at = piece.first; at < piece.end; at += line_bytes) prefetch_to_write(at);
      prefetch_to_write(piece.end - 1);
    };
    for (std::size_t index = 0; index < pieces_ahead; ++index) fetch(index);
    call(consumer_.prefetch, 0);
    for (std::size_t index = 0; index < pieces_.size(); ++index) {
      fetch(index + pieces_ahead);
      call(consumer_.prefetch, index + 1);
      call(consumer_.apply, index);
    }
  }

  std::vector<Post> posts_;  // of even intervals, then of odd ones; by worker
  alignas(64) Worker self_;
  LargeArray<Room> rooms_;  // by worker
  LargeArray<Link> links_;  // by worker
  std::vector<Piece> pieces_;
  Consumer consumer_{};
  std::size_t lane_bytes_ = 0;
  std::size_t lap_bytes_ = 0;  // the whole items among them
  std::size_t room_bytes_ = 0;
  bool odd_ = false;
  std::exception_ptr error_;
  alignas(64) std::uint64_t items_sent_ = 0;
};

Handover::Handover(Worker workers, std::uint64_t synapses)
    : workers_(workers), deliveries_(static_cast<double>(synapses) / most_laps), resizing_(workers) {
  stations_.reserve(workers);
  for (Worker worker = 0; worker < workers; ++worker) stations_.emplace_back(worker, workers);
}

Handover::~Handover() = default;

void Handover::prepare() {
  std::uint64_t items = 0;
  for (const Station& station : stations_) items += station.items_sent();
  // With a margin, so that the lanes are rarely replaced.
  if (static_cast<double>(items) > deliveries_) deliveries_ = 1.25 * static_cast<double>(items);
}

Handover::Room* Handover::begin(Worker worker, const Consumer& consumer) {
  Station& station = stations_[worker];
  const std::size_t lane_bytes =
      std::max(station.lane_bytes(), lane_bytes_for(workers_, deliveries_, consumer.item_bytes));
  if (lane_bytes != station.lane_bytes()) {
    if (worker == 0) lanes_ = try_to_allocate(lane_bytes * workers_ * workers_);
    resizing_.arrive_and_wait();
    if (lanes_.bytes() == 0) throw std::bad_alloc();
  }
  return station.begin(consumer, lanes_.data(), lane_bytes, stations_);
}

void Handover::make_room(Worker worker, Worker owner) { stations_[worker].make_room(owner); }

void Handover::serve(Worker worker) { stations_[worker].serve(); }

void Handover::finish(Worker worker, std::exception_ptr error) { stations_[worker].finish(std::move(error)); }

void Handover::refuse_owner(Worker owner) const {
  throw UsageError(fmt::format("there is no worker {} to send to: the exchange has {}", owner, workers_));
}

std::size_t Handover::bytes() const {
  std::size_t total = lanes_.bytes();
  for (const Station& station : stations_) total += station.bytes();
  return total;
}

double Handover::bytes_for(Worker workers, double synapses, double deliveries) {
  const std::size_t lane = lane_bytes_for(workers, std::max(synapses / most_laps, 1.25 * deliveries), 8);
  return static_cast<double>((lane + 2 * sizeof(Post) + sizeof(Room) + sizeof(Link)) * workers * workers);
}

}  // namespace spikemux::detail
