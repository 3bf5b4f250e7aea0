package tipfleet.storage.archive;

class FakeObjectStoreTest extends ObjectStoreContract {
    @Override
    ObjectStore emptyStore() {
        return new FakeObjectStore();
    }
}
