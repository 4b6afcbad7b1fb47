#include "simulator/engine/delivery/block_reader.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// Looking a source up costs as much as so many deliveries.
constexpr double look_up_work = 2;
/// The same for a delivery through a synapse that learns.
constexpr double learning_work = 2.5;
/// The rows of a burst are read so many at a time.
constexpr std::size_t rows_at_once = 2048;
/// An early part has a tenth of the spikes or more, and a look for frames is a system call.
constexpr unsigned early_pieces_between_polls = 4;

}  // namespace

BlockReader::BlockReader(Network& network, const DeliveryLimits& limits)
    : network_(network),
      workers_(network.share().workers()),
      pieces_(network.share().workers()),
      late_claims_(network.share().workers(), true),
      tile_claims_(network.share().workers(), true),
      tiles_to_add_ahead_(network.geometry().adds_ahead(static_cast<double>(network.synapses()), limits)
                              ? network.geometry().first_tile(1)
                              : 0),
      traces_(network) {
  const auto give = [&](std::size_t worker, const Piece& piece) {
    (piece.is_late ? pieces_[worker].late : pieces_[worker].early).push_back(piece);
  };
  const double work_per_piece = limits.piece_deliveries / usual_activity / network.model().interval_steps;
  for (std::uint32_t block = 0; block < network.share().blocks(); ++block) {
    const std::vector<Piece> pieces = cut(block, work_per_piece);
    const auto is_bound = [&](const Piece& piece) {
      return network_.geometry().fits_ring(piece.max_delay) || piece.kept_delays;
    };
    // Those that need the block's own worker count as its first.
    auto earlier = static_cast<double>(std::ranges::count_if(pieces, is_bound));
    for (const Piece& piece : pieces) {
      const double part = is_bound(piece) ? 0 : earlier++ / static_cast<double>(pieces.size());
      give(network.share().home_of(block, part), piece);
    }
  }
  const std::vector<Piece> pooled = cut(network.blocks()->pool(), work_per_piece);
  for (std::size_t nth = 0; nth < pooled.size(); ++nth)
    give(nth * workers_.size() / pooled.size(), pooled[nth]);
  for (Pieces& own : pieces_) own.claimed_parts = std::vector<std::atomic<std::uint8_t>>(own.early.size());
  const std::size_t parts = std::min<std::size_t>(PulledSpikes::most_parts, network.placement().processes());
  while (passes_.size() < parts) passes_.emplace_back(network.share().workers(), true);
  for (PerWorker& own : workers_) own.rows.resize(rows_at_once);
}

void BlockReader::offer(Worker worker) {
  Pieces& own = pieces_[worker];
  for (std::atomic<std::uint8_t>& parts : own.claimed_parts) parts.store(0, std::memory_order_relaxed);
  for (Claims& pass : passes_) pass.offer(worker, own.early.size());
  late_claims_.offer(worker, own.late.size());
  tile_claims_.offer(worker, tiles_to_add_ahead_);
}

std::vector<BlockReader::Piece> BlockReader::cut(std::uint32_t block, double work_per_piece) const {
  std::vector<Piece> pieces;
  double work_of_last = 0;
  const RowIndex* index = network_.blocks()->indices(block).data();
  for (const Feed& feed : network_.blocks()->feeds(block)) {
    const std::uint64_t sources = feed.sources.end - feed.sources.first;
    const auto kept_delays = network_.keeps_rows(feed) ? std::optional(feed.delays) : std::nullopt;
    const double each = learns(network_.stores()[feed.type].type()) ? learning_work : 1;
    const double work = static_cast<double>(kept_delays ? 0 : index->synapses()) * each +
                        look_up_work * static_cast<double>(sources);
    const bool is_late = feed.delays.first >= RowTypes::late_delay(network_.model());
    if (!pieces.empty() && pieces.back().type == feed.type && pieces.back().is_late == is_late &&
        network_.geometry().fits_ring(pieces.back().max_delay) ==
            network_.geometry().fits_ring(feed.max_delay) &&
        pieces.back().kept_delays == kept_delays && work_of_last + work <= work_per_piece) {
      pieces.back().indices = {pieces.back().indices.data(), index + 1};
      pieces.back().sources.end = feed.sources.end;
      pieces.back().max_delay = std::max(pieces.back().max_delay, feed.max_delay);
      work_of_last += work;
    } else {
      const auto parts = std::clamp<std::uint64_t>(std::llround(work / work_per_piece), 1, sources);
      const auto start = [&](std::uint64_t part) {
        return static_cast<SourceId>(feed.sources.first + sources * part / parts);
      };
      for (std::uint64_t part = 0; part < parts; ++part)
        pieces.push_back(
            {{index, 1}, {start(part), start(part + 1)}, feed.type, is_late, feed.max_delay, kept_delays});
      work_of_last = work / static_cast<double>(parts);
    }
    ++index;
  }
  return pieces;
}

Duration BlockReader::read(Worker worker, Deliverer& reader) {
  Exchange& exchange = network_.exchange();
  PerWorker& own = workers_[worker];
  ++own.exchanges;
  own.latest.clear();
  Duration waited{};
  for (bool has_all = false; !has_all;) {
    std::optional<PulledSpikes> part = exchange.try_pull(worker);
    // Early pieces come last, since more spikes may have come by then.
    while (!part && (read_late_piece(worker, true, reader) || reader.work_ahead() ||
                     read_late_piece(worker, false, reader) || read_early_pieces(worker, reader) ||
                     add_next_input(worker, reader)))
      part = exchange.try_pull(worker);
    if (!part) part = exchange.pull(worker);
    add_part(worker, *part);
    waited += part->waited();
    has_all = part->is_last();
  }
  // Only a block's own worker adds to its ring, so that one begins with the early pieces and others do not.
  while (read_early_piece(worker, true, reader)) continue;
  while (read_late_piece(worker, false, reader)) continue;
  while (read_early_piece(worker, false, reader)) continue;
  reader.finish();
  own.earlier.swap(own.latest);
  return waited;
}

void BlockReader::read_late(Worker worker, Deliverer& reader) {
  while (read_late_piece(worker, false, reader)) continue;
  reader.finish();
  workers_[worker].earlier.clear();
}

void BlockReader::clear(Worker worker) {
  workers_[worker].exchanges = 0;
  workers_[worker].earlier.clear();
  traces_.clear(worker);
}

void BlockReader::add_part(Worker worker, const PulledSpikes& part) {
  if (part.all().empty()) return;
  PerWorker& own = workers_[worker];
  own.latest.push_back({part, own.exchanges, own.latest.size()});
  traces_.pass_own(worker, own.latest.back());
}

bool BlockReader::read_early_piece(Worker worker, bool only_own, Deliverer& reader) {
  const std::span<const NumberedSpikes> parts = workers_[worker].latest;
  if (parts.empty()) return false;
  Claims& pass = passes_[parts.size() - 1];
  const std::optional<Claims::Claim> claim = only_own ? pass.claim_own(worker) : pass.claim(worker);
  if (!claim) return false;
  // Another worker may have it in another pass. The parts have no source in common, and so no row.
  std::atomic<std::uint8_t>& claimed = pieces_[claim->owner].claimed_parts[claim->piece];
  const auto end = static_cast<std::uint8_t>(parts.size());
  std::uint8_t first = claimed.load(std::memory_order_relaxed);
  while (first < end && !claimed.compare_exchange_weak(first, end, std::memory_order_relaxed)) continue;
  if (first < end)
    read_piece(worker, pieces_[claim->owner].early[claim->piece], parts.subspan(first), reader);
  return true;
}

bool BlockReader::read_late_piece(Worker worker, bool only_own, Deliverer& reader) {
  const std::optional<Claims::Claim> claim =
      only_own ? late_claims_.claim_own(worker) : late_claims_.claim(worker);
  if (claim) read_piece(worker, pieces_[claim->owner].late[claim->piece], workers_[worker].earlier, reader);
  return claim.has_value();
}

bool BlockReader::read_early_pieces(Worker worker, Deliverer& reader) {
  unsigned pieces = 0;
  while (pieces < early_pieces_between_polls && read_early_piece(worker, false, reader)) ++pieces;
  return pieces > 0;
}

bool BlockReader::add_next_input(Worker worker, Deliverer& reader) {
  if (workers_[worker].latest.empty()) return false;  // Until a part comes, others may still be updating.
  const std::optional<Claims::Claim> claim = tile_claims_.claim(worker);
  if (claim) reader.add_next_input(network_.geometry().first_tile(claim->owner) + claim->piece);
  return claim.has_value();
}

void BlockReader::read_piece(Worker worker, const Piece& piece, std::span<const NumberedSpikes> parts,
                             Deliverer& reader) {
  PerWorker& own = workers_[worker];
  const bool is_traced = has_trace(network_.stores()[piece.type].type());
  own.arrivals.clear();
  RowSpike* end = own.rows.data();
  const auto pass_on = [&] {
    const std::span<const RowSpike> rows(own.rows.data(), std::exchange(end, own.rows.data()));
    std::uint64_t deliveries = 0;
    for (const RowSpike& row : rows) deliveries += row.count;
    own.deliveries += deliveries;
    if (!rows.empty() && !(piece.kept_delays && reader.keep_rows(piece.type, *piece.kept_delays, rows)))
      reader.read_now(piece.type, rows, own.arrivals.data(), piece.max_delay);
    own.arrivals.clear();
  };
  for (const RowIndex& index : piece.indices) {
    const SourceRange sources = {std::max(piece.sources.first, index.sources().first),
                                 std::min(piece.sources.end, index.sources().end)};
    for (const NumberedSpikes& spikes : parts) {
      for (std::span<const Spike> rest = spikes.of(sources); !rest.empty();) {
        const std::size_t some = std::min<std::size_t>(rest.size(), own.rows.data() + rows_at_once - end);
        end = index.look_up(rest.first(some), own.arrivals.size(), end);
        if (is_traced)
          traces_.append(worker, network_.row_types().whole_of(piece.type), spikes, rest.first(some),
                         own.arrivals);
        rest = rest.subspan(some);
        if (!rest.empty()) pass_on();
      }
    }
  }
  pass_on();
}

std::uint64_t BlockReader::deliveries() const {
  std::uint64_t sum = 0;
  for (const PerWorker& own : workers_) sum += own.deliveries;
  return sum;
}

}  // namespace spikemux::sim
