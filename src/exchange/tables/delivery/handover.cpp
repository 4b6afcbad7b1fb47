#include "spikemux/detail/handover.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "base/spin.hpp"

namespace spikemux::detail {
namespace {

using namespace std::chrono_literals;

/// What a worker writes in a round should still be in its cache when it is read.
constexpr std::size_t most_bytes_per_sender = 400 << 10;
/// Lanes hold this share of all synapses: twice what 5 Hz and 1.5 ms reach.
constexpr double share_per_round = 1.0 / 64;
/// Lanes are prefetched, filled and applied in pieces of so many items.
constexpr std::size_t items_per_piece = 64;
/// How far a worker fetches ahead in the lanes that it applies, whose lines come from other cores.
constexpr std::size_t pieces_ahead = 6;

/// An odd number of cache lines, so that the lanes' heads fall into different cache sets.
std::size_t lane_bytes_for(Worker workers, double synapses, std::size_t item_bytes) {
  const auto items = static_cast<std::size_t>(share_per_round * synapses / workers / workers);
  const std::size_t bytes =
      std::min(std::max<std::size_t>(items, 16) * item_bytes, most_bytes_per_sender / workers);
  return ((std::max(item_bytes, bytes) + line_bytes - 1) / line_bytes | 1) * line_bytes;
}

/// Empty if there is no memory, since the other workers wait to hear of it.
LargeArray<std::byte> try_to_allocate(std::size_t bytes) try {
  return LargeArray<std::byte>(bytes, RaggedEnd::thrifty);
} catch (const std::bad_alloc&) {
  return {};
}

/// Why a worker ends a round. One that has paused adds the number of parts that it has read.
enum Reason : std::uint32_t { has_more, has_finished, has_paused };

/// What one worker tells another at the end of a round.
struct alignas(8) Post {
  std::uint32_t bytes;
  std::uint32_t reason : 24;
  std::uint32_t round : 8;
};

struct LanePiece {
  const std::byte* first;
  const std::byte* end;
};

void prefetch_lines(const std::byte* first, const std::byte* end) {
  for (; first < end; first += line_bytes) prefetch_to_write(first);
}

}  // namespace

/// One worker's end of all its lanes.
class alignas(page_bytes) Handover::Station {
 public:
  Station(Handover& handover, Worker self)
      : posts_(2 * std::size_t{handover.workers_}),
        all_(handover),
        self_(self),
        rooms_(handover.workers_, RaggedEnd::own_pages) {
    awaited_.reserve(handover.workers_);
  }

  std::size_t bytes() const {
    return rooms_.size() * bytes_per_lane + pieces_.capacity() * sizeof(LanePiece);
  }
  static constexpr std::size_t bytes_per_lane = 2 * sizeof(Post) + sizeof(Room) + sizeof(Worker);

  Room* begin(const Consumer& consumer) {
    if (const std::exception_ptr failure = all_.failure_.get()) std::rethrow_exception(failure);
    consumer_ = consumer;
    const std::size_t lane_bytes =
        lane_bytes_for(all_.workers_, static_cast<double>(all_.synapses_), consumer.item_bytes);
    if (lane_bytes > lane_bytes_) {
      if (self_ == 0) all_.lanes_ = try_to_allocate(lane_bytes * all_.workers_ * all_.workers_);
      end_round(has_more);
      lane_bytes_ = all_.lanes_.bytes() > 0 ? lane_bytes : 0;
      if (lane_bytes_ == 0) give_up(std::make_exception_ptr(std::bad_alloc()));
    }
    usable_bytes_ = lane_bytes_ / consumer.item_bytes * consumer.item_bytes;
    open_lanes();
    return rooms_.data();
  }

  void make_room(Worker owner) {
    const auto* next = static_cast<const std::byte*>(rooms_[owner].next);
    if (next == lane(self_, owner) + usable_bytes_) all_.full_round_.store(round_, std::memory_order_relaxed);
    if (all_.full_round_.load(std::memory_order_relaxed) != round_) return extend_room(owner);
    next_round(has_more);
  }

  bool next_round(std::uint32_t reason) {
    const bool is_shared = end_round(reason);
    open_lanes();
    if (error_) std::rethrow_exception(error_);
    return is_shared;
  }

  void finish(std::exception_ptr error) {
    if (!error_) error_ = std::move(error);
    while (!end_round(has_finished)) continue;
    if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
  }

  /// Returns whether all workers gave the same reason.
  bool end_round(std::uint32_t reason) {
    if (const std::exception_ptr failure = all_.failure_.get()) std::rethrow_exception(failure);
    for (Worker owner = 0; owner < all_.workers_; ++owner) {
      const std::size_t bytes =
          is_open_ ? static_cast<std::byte*>(rooms_[owner].next) - lane(self_, owner) : 0;
      post(self_, owner)
          .store({static_cast<std::uint32_t>(bytes), reason, static_cast<std::uint8_t>(round_)},
                 std::memory_order_release);
      // Each owner starts with its own lane, so that they do not all read from one cache at once.
      awaited_.push_back((self_ + owner) % all_.workers_);
    }
    is_open_ = false;
    bool is_shared = true;
    const auto take = [&] { return take_posts(reason, is_shared); };
    while (!awaited_.empty()) {
      if (!spin_until(2ms, take)) sleep_until(take);
      apply_pieces();
    }
    ++round_;
    return is_shared;
  }

 private:
  std::byte* lane(std::size_t sender, std::size_t owner) const {
    if (round_ % 2 == 1) std::swap(sender, owner);
    return all_.lanes_.data() + (sender * all_.workers_ + owner) * lane_bytes_;
  }

  /// No worker gets two rounds ahead of another, so posts need two places.
  std::atomic<Post>& post(Worker sender, Worker owner) const {
    return all_.stations_[sender].posts_[round_ % 2 * all_.workers_ + owner];
  }

  void open_lanes() {
    is_open_ = true;
    for (Worker owner = 0; owner < all_.workers_; ++owner) {
      std::byte* first = lane(self_, owner);
      rooms_[owner].next = first;
      prefetch_lines(first, first + std::min(usable_bytes_, items_per_piece * consumer_.item_bytes));
      extend_room(owner);
    }
  }

  /// By a piece, and asks for the lines of the piece after.
  void extend_room(Worker owner) {
    const std::size_t piece_bytes = items_per_piece * consumer_.item_bytes;
    std::byte* const lane_end = lane(self_, owner) + usable_bytes_;
    auto* end = static_cast<std::byte*>(rooms_[owner].next);
    end += std::min<std::size_t>(piece_bytes, lane_end - end);
    rooms_[owner].end = end;
    prefetch_lines(end, end + std::min<std::size_t>(piece_bytes, lane_end - end));
  }

  /// Any of the others may end the wait, so there is no one word to sleep on.
  template <class Done>
  void sleep_until(Done done) {
    constexpr Duration nap = 100us;
    for (Duration slept = nap;; slept += nap) {
      std::exception_ptr failure = all_.failure_.get();
      if (!failure && slept % 10ms == 0ms) failure = all_.find_failure_(slept);
      if (done()) return;  // The worker that failed may have posted first.
      if (failure) give_up(failure);
      std::this_thread::sleep_for(nap);
    }
  }

  [[noreturn]] void give_up(const std::exception_ptr& failure) {
    all_.failure_.note(failure);
    std::rethrow_exception(failure);
  }

  /// Lists the pieces that have been posted since the last call. Returns whether any worker has posted.
  bool take_posts(std::uint32_t reason, bool& is_shared) {
    for (const Worker sender : awaited_) prefetch(&post(sender, self_));
    const std::size_t piece_bytes = items_per_piece * consumer_.item_bytes;
    pieces_.clear();
    return std::erase_if(awaited_, [&](Worker sender) {
             const Post posted = post(sender, self_).load(std::memory_order_acquire);
             if (posted.round != static_cast<std::uint8_t>(round_)) return false;
             is_shared = is_shared && posted.reason == reason;
             for (std::size_t at = 0; at < posted.bytes; at += piece_bytes) {
               const std::byte* first = lane(sender, self_);
               pieces_.push_back({first + at, first + std::min<std::size_t>(at + piece_bytes, posted.bytes)});
             }
             return true;
           }) > 0;
  }

  /// In three stages: a piece's lines come, then what its items lead to, and then it is applied.
  void apply_pieces() try {
    const auto call = [&](Consumer::Call function, std::size_t index) {
      if (index < pieces_.size()) function(consumer_.visitor, pieces_[index].first, pieces_[index].end);
    };
    const auto fetch = [&](std::size_t index) {
      if (index < pieces_.size()) prefetch_lines(pieces_[index].first, pieces_[index].end);
    };
    if (error_) return;
    for (std::size_t index = 0; index < pieces_ahead; ++index) fetch(index);
    call(consumer_.prefetch, 0);
    for (std::size_t index = 0; index < pieces_.size(); ++index) {
      fetch(index + pieces_ahead);
      call(consumer_.prefetch, index + 1);
      call(consumer_.apply, index);
    }
  } catch (...) {
    error_ = std::current_exception();
  }

  std::vector<std::atomic<Post>> posts_;  // of even rounds, then of odd ones; by owner
  alignas(64) Handover& all_;
  Worker self_;
  LargeArray<Room> rooms_;       // by owner
  std::vector<Worker> awaited_;  // whose posts of this round it has not yet taken
  std::vector<LanePiece> pieces_;
  Consumer consumer_{};
  std::size_t lane_bytes_ = 0;
  std::size_t usable_bytes_ = 0;  // the whole items among them
  std::uint64_t round_ = 1;
  bool is_open_ = false;  // whether the rooms are in this round's lanes
  std::exception_ptr error_;
};

Handover::Handover(Worker workers, std::uint64_t synapses, FindFailure find_failure)
    : workers_(workers), synapses_(synapses), find_failure_(std::move(find_failure)) {
  stations_.reserve(workers);
  for (Worker worker = 0; worker < workers; ++worker) stations_.emplace_back(*this, worker);
}

Handover::~Handover() = default;

Handover::Room* Handover::begin(Worker worker, const Consumer& consumer) {
  return stations_[worker].begin(consumer);
}

void Handover::make_room(Worker worker, Worker owner) { stations_[worker].make_room(owner); }

bool Handover::pause(Worker worker, std::uint32_t parts) {
  return stations_[worker].next_round(has_paused + parts);
}

void Handover::finish(Worker worker, std::exception_ptr error) { stations_[worker].finish(std::move(error)); }

void Handover::meet(Worker worker) { stations_[worker].end_round(has_finished); }

void Handover::refuse_owner(Worker owner) const {
  throw UsageError(fmt::format("there is no worker {} to send to: the exchange has {}", owner, workers_));
}

std::size_t Handover::bytes() const {
  std::size_t total = lanes_.bytes();
  for (const Station& station : stations_) total += station.bytes();
  return total;
}

double Handover::bytes_for(Worker workers, double synapses) {
  return static_cast<double>((lane_bytes_for(workers, synapses, 8) + Station::bytes_per_lane) * workers *
                             workers);
}

}  // namespace spikemux::detail
