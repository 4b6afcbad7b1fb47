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

}  // namespace

BlockReader::BlockReader(Network& network, const DeliveryLimits& limits)
    : network_(network),
      workers_(network.share().workers()),
      early_(network.share().workers()),
      late_(network.share().workers()),
      traces_(network) {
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
      (piece.is_late ? late_ : early_).pieces[network.share().home_of(block, part)].push_back(piece);
    }
  }
  const std::vector<Piece> pooled = cut(network.blocks()->pool(), work_per_piece);
  for (std::size_t nth = 0; nth < pooled.size(); ++nth)
    (pooled[nth].is_late ? late_ : early_)
        .pieces[nth * workers_.size() / pooled.size()]
        .push_back(pooled[nth]);
  for (PerWorker& own : workers_) own.rows.resize(rows_at_once);
}

const BlockReader::Piece* BlockReader::Pieces::claim(Worker worker, bool only_own) {
  const std::optional<Claims::Claim> claim = only_own ? claims.claim_own(worker) : claims.claim(worker);
  return claim ? &pieces[claim->owner][claim->piece] : nullptr;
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
  const auto read_late_piece = [&](bool only_own) {
    const Piece* piece = late_.claim(worker, only_own);
    if (piece != nullptr) read_piece(worker, *piece, own.earlier, reader);
    return piece != nullptr;
  };
  std::optional<PulledSpikes> pulled = exchange.try_pull(worker);
  while (!pulled && (read_late_piece(true) || reader.work_ahead() || read_late_piece(false)))
    pulled = exchange.try_pull(worker);
  const NumberedSpikes latest = {pulled ? *pulled : exchange.pull(worker), own.earlier.exchange + 1};
  traces_.pass_own(worker, latest);
  for (const bool only_own : {true, false}) {
    // Only a block's own worker adds to its ring, so that one begins with the early pieces and others do not.
    for (Pieces* pieces : {only_own ? &early_ : &late_, only_own ? &late_ : &early_}) {
      while (const Piece* piece = pieces->claim(worker, only_own))
        read_piece(worker, *piece, piece->is_late ? own.earlier : latest, reader);
    }
  }
  reader.finish();
  own.earlier = latest;
  return latest.waited();
}

void BlockReader::read_late(Worker worker, Deliverer& reader) {
  PerWorker& own = workers_[worker];
  while (const Piece* piece = late_.claim(worker, false)) read_piece(worker, *piece, own.earlier, reader);
  reader.finish();
  own.earlier = {{}, own.earlier.exchange};
}

void BlockReader::clear(Worker worker) {
  workers_[worker].earlier = {};
  traces_.clear(worker);
}

void BlockReader::read_piece(Worker worker, const Piece& piece, const NumberedSpikes& spikes,
                             Deliverer& reader) {
  if (spikes.all().empty()) return;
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
    std::span<const Spike> rest = spikes.of({std::max(piece.sources.first, index.sources().first),
                                             std::min(piece.sources.end, index.sources().end)});
    while (!rest.empty()) {
      const std::size_t some = std::min<std::size_t>(rest.size(), own.rows.data() + rows_at_once - end);
      end = index.look_up(rest.first(some), own.arrivals.size(), end);
      if (is_traced)
        traces_.append(worker, network_.row_types().whole_of(piece.type), spikes, rest.first(some),
                       own.arrivals);
      rest = rest.subspan(some);
      if (!rest.empty()) pass_on();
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
