// Judges that all which was ever reported as saved lies on one line of descent. It never asks a witness.
#pragma once

#include "simulation/process.hpp"

namespace spikemux::simulation {

/// Every epoch must go on from all that earlier ones report, even if they do so afterwards. So of two sides
/// that both save, one fails this.
class Lineage {
 public:
  explicit Lineage(Timeline& timeline) : timeline_(timeline) {}

  void on_stage(const Process& process, Stage stage);
  /// The user has given up what the epochs before this one have saved.
  void forgive_before(Epoch epoch) { forgiven_before_ = std::max(forgiven_before_, epoch); }
  /// The last step that anyone has reported.
  Step reported() const { return reported_; }

 private:
  struct Course {
    const Machines* machines = nullptr;
    std::optional<Script> start = {};  ///< As it was when the epoch went on.
    Step first_step = 0;
    Step saved = 0;
    Digest history = 0;  ///< Of that step.
  };

  Course& course_of(const Process& process);
  void note_start(const Process& process);
  void note_report(const Process& process, Step step);
  void judge(Epoch earlier, Epoch later);

  Timeline& timeline_;
  std::map<Epoch, Course> courses_;
  Epoch forgiven_before_ = 0;
  Step reported_ = 0;
};

}  // namespace spikemux::simulation
