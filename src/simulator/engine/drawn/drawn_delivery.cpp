#include "simulator/engine/drawn/drawn_delivery.hpp"

#include <cmath>

#include "simulator/engine/drawn/drawn_input.hpp"
#include "simulator/engine/drawn/drawn_synapses.hpp"
#include "simulator/engine/input/input_writer.hpp"

namespace spikemux::sim {

namespace {

/// For each worker. With so many, whole blocks even out the load.
constexpr std::uint32_t many_blocks = 8;

/// Deals out the ring that a worker needs next, so that it comes from memory while another block is drawn.
class NextRing {
 public:
  /// `ring` may be null. The block that begins is taken to get as many deliveries as the last one.
  void begin_block(const SumBlock* ring) {
    rest_ = ring != nullptr ? ring->first_plane() : ByteView();
    bytes_per_delivery_ = rest_.size() / (std::exchange(deliveries_, 0) + 1) + 1;
    if (bytes_per_delivery_ > most_bytes_per_delivery) rest_ = {};
  }
  ByteView part_for(std::size_t deliveries) {
    deliveries_ += deliveries;
    const std::size_t size = std::min(rest_.size(), deliveries * bytes_per_delivery_);
    return std::exchange(rest_, rest_.subspan(size)).first(size);
  }

 private:
  /// With more, many of the lines would get no delivery.
  static constexpr std::size_t most_bytes_per_delivery = 32;

  ByteView rest_;
  std::size_t bytes_per_delivery_ = 0;
  std::size_t deliveries_ = 0;
};

}  // namespace

struct DrawnDelivery::Piece {
  SourceRange sources;
  const DrawnFeed* feed;
  std::uint32_t to_position;  ///< What a target's number lacks of being its position.
  bool reaches_parrots;
  std::optional<double> double_weight;  ///< If the weight is delivered as a double.
};

/// The pieces of one claim.
struct DrawnDelivery::Job {
  std::size_t first;
  std::size_t size;
  std::optional<std::uint32_t> next_tile;  ///< If it begins a block: that of its worker's next one.
};

struct DrawnDelivery::PerWorker {
  TileDrawer drawer;
  std::vector<Piece> pieces;
  std::vector<Job> jobs;
  std::atomic<bool> lends_rings = false;  ///< Once it adds no more stored synapses to them.
  alignas(64) DeliveryBatch batch;
  NextRing next_ring;
  std::uint64_t deliveries = 0;
  Digest digest = 0;
};

DrawnDelivery::DrawnDelivery(const Network& network, PortInputs& input, Workers& workers,
                             const EngineOptions& options)
    : network_(network),
      input_(input),
      audit_(options.audit),
      claims_blocks_(network.share().blocks() >= many_blocks * workers.size()),
      workers_(workers.size()),
      claims_(workers.size(), true) {
  workers.run([&](Worker worker) { workers_[worker] = std::make_unique<PerWorker>(); });
  for (std::uint32_t block = 0; block < network.share().blocks(); ++block)
    cut(block, options.delivery.piece_deliveries / usual_activity / network.model().interval_steps);
}

DrawnDelivery::~DrawnDelivery() = default;

void DrawnDelivery::cut(std::uint32_t block, double synapses_per_piece) {
  const Model& model = network_.model();
  const InputGrid& grid = network_.grid();
  const Share& share = network_.share();
  PerWorker& home = *workers_[share.home_of(block, 0)];
  std::vector<Piece>& pieces = home.pieces;
  const std::size_t earlier_pieces = pieces.size();
  for (const DrawnFeed& feed : network_.drawn()->feeds(block)) {
    const Projection& projection = feed.drawn->projection();
    const std::size_t population = find_population(model.populations, feed.targets.first);
    Piece piece = {{},
                   &feed,
                   share.position_of(feed.targets.first) - feed.targets.first,
                   model.populations[population].model->counts_spikes,
                   {}};
    if (grid.has_doubles(projection.type) && has_doubles_onto(projection, population))
      piece.double_weight = grid.effective_double(projection.weight.mean);
    // Each tile is to get that many, so that its sums repay their way into the first-level cache.
    const std::uint64_t sources = projection.sources.size;
    const double synapses = feed.tiles.back()->counts->mean() * static_cast<double>(sources);
    const auto parts = std::clamp<std::uint64_t>(std::llround(synapses / synapses_per_piece), 1, sources);
    const auto start = [&](std::uint64_t part) {
      return static_cast<SourceId>(projection.sources.first + sources * part / parts);
    };
    for (std::uint64_t part = 0; part < parts; ++part) {
      piece.sources = {start(part), start(part + 1)};
      pieces.push_back(piece);
    }
  }
  std::optional<std::uint32_t> next_tile;
  if (const std::uint32_t next = block + share.workers(); next < share.blocks())
    next_tile = share.position_of_block(next) >> network_.geometry().tile_bits;
  const std::size_t size = claims_blocks_ ? pieces.size() - earlier_pieces : 1;
  for (std::size_t first = earlier_pieces; first < pieces.size(); first += size)
    home.jobs.push_back({first, size, std::exchange(next_tile, {})});
}

void DrawnDelivery::offer(Worker worker) {
  workers_[worker]->lends_rings.store(false, std::memory_order_relaxed);
  claims_.offer(worker, workers_[worker]->jobs.size());
}

void DrawnDelivery::deliver(Worker worker, std::span<const NumberedSpikes> parts) {
  workers_[worker]->lends_rings.store(claims_blocks_, std::memory_order_release);
  while (const std::optional<Claims::Claim> claim = claims_.claim(worker)) {
    const PerWorker& home = *workers_[claim->owner];
    const Job& job = home.jobs[claim->piece];
    const Worker ring_owner = home.lends_rings.load(std::memory_order_acquire) ? claim->owner : worker;
    if (job.next_tile) {
      workers_[worker]->next_ring.begin_block(input_[0].ring_for(ring_owner, *job.next_tile, 0));
    }
    for (const Piece& piece : std::span(home.pieces).subspan(job.first, job.size)) {
      for (const PulledSpikes& spikes : parts)
        draw(worker, ring_owner, piece, spikes.of(piece.sources), input_, true);
    }
  }
}

void DrawnDelivery::pass_again(Worker worker, std::span<const Volley> volleys, PortInputs& inputs) {
  constexpr std::size_t spikes_at_once = 1 << 16;
  std::vector<Spike> spikes;
  for (const Piece& piece : workers_[worker]->pieces) {
    const auto pass = [&] {
      draw(worker, worker, piece, spikes, inputs, false);
      spikes.clear();
    };
    auto volley = std::ranges::lower_bound(volleys, piece.sources.first, {}, &Volley::source);
    for (; volley != volleys.end() && volley->source < piece.sources.end; ++volley) {
      if (input_.now() - volley->step >= piece.feed->drawn->delay_range().last) continue;
      for (std::uint32_t nth = 0; nth < volley->count; ++nth) {
        spikes.push_back({volley->step, volley->source});
        if (spikes.size() == spikes_at_once) pass();
      }
    }
    pass();
  }
}

void DrawnDelivery::draw(Worker worker, Worker ring_owner, const Piece& piece, std::span<const Spike> spikes,
                         PortInputs& inputs, bool are_new) {
  if (spikes.empty()) return;
  PerWorker& own = *workers_[worker];
  const Projection& projection = piece.feed->drawn->projection();
  const Interval delays = piece.feed->drawn->delay_range();
  const Port port = port_of(projection.receptor);
  PendingInput& input = inputs[port];
  const bool is_plain = are_new && !audit_ && !piece.reaches_parrots && !piece.double_weight;

  const auto audit = [&](const TargetTile& tile, const Candidates& drawn) {
    for (std::size_t i = 0, at = 0; i < drawn.size; ++i) {
      if (drawn.targets[i] == Candidates::no_target) continue;
      own.digest += delivery_digest(projection.sources.first + drawn.coding.source_of(drawn.codes[i]),
                                    tile.targets.first + drawn.targets[i], digest_key(projection.type, port),
                                    own.batch.sent[at] + own.batch.delays[at], own.batch.weights[at]);
      ++at;
    }
  };
  const auto add = [&](const TargetTile& tile, Candidates& drawn) {
    const std::uint32_t first_position = tile.targets.first + piece.to_position;
    own.deliveries += are_new ? drawn.synapses : 0;
    const std::uint32_t ring_tile =
        (piece.feed->targets.first + piece.to_position) >> input.geometry().tile_bits;
    SumBlock* ring = input.ring_for(ring_owner, ring_tile, std::uint64_t{input.now()} + delays.last);
    if (ring != nullptr && is_plain)
      return add_to_ring(input, *ring, drawn, first_position, delays.first,
                         own.next_ring.part_for(drawn.synapses));

    DeliveryBatch& batch = own.batch;
    list_deliveries(input, drawn, first_position, delays.first, batch);
    if (are_new && audit_) audit(tile, drawn);
    if (piece.reaches_parrots) {
      std::fill_n(batch.weights.begin(), batch.size, 1);
    } else if (piece.double_weight) {
      std::fill_n(batch.weights.begin(), batch.size, *piece.double_weight < 0 ? -1 : 1);
      batch.doubles.assign(batch.size, *piece.double_weight);
    }
    if (!are_new) batch.drop_arrived(input.now());
    add_batch(input, worker, batch);
    batch.doubles.clear();
  };
  own.drawer.draw(*piece.feed, spikes, input.now(), Detail::all, std::cref(add));
}

void DrawnDelivery::forget_digest() {
  for (const auto& own : workers_) own->digest = 0;
}

std::uint64_t DrawnDelivery::deliveries() const {
  std::uint64_t sum = 0;
  for (const auto& own : workers_) sum += own->deliveries;
  return sum;
}

Digest DrawnDelivery::digest() const {
  Digest sum = 0;
  for (const auto& own : workers_) sum += own->digest;
  return sum;
}

}  // namespace spikemux::sim
